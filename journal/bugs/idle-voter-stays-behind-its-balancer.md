# Behind a balancer, an idle voter never looked for a shard that its door missed

**Kind:** hang. **State:** fixed. **Found by:** a reader of the code.

**How it showed.** A voter had `OnlyThese`, and a balancer that no server advertises. Its door was cut off from one shard, so it heard none of that shard's invitations for the whole cut.

**Cause.** A listener tried only the addresses that its door named, and it was allowed none of those. Only a refused call made it dial the balancer again.

**Fix.** In both clients, a listener whose address is no server's own dials that again, at the pace for a balancer.

**Test.** `reach.txt`, which both clients run, and `TestInRandomCutsTillsPayAndIdleVotersVoteWithinTenSeconds`.

**Cost.** A listener behind a tunnel to one door makes about ten handshakes in vain in such a cut.
