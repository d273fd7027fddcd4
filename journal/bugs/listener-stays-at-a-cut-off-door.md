# A listener misses invitations at a door that reaches only some shards

**Kind:** broken promise (payments that avoid a dead shard go on). **State:** fixed. **Found by:** a tester of the fix for [detour-leaves-the-sound-shards](detour-leaves-the-sound-shards.md).

**How it showed.** In that bug's scene, the 72 waiters also listened, and were named as voters in payments on a sound shard. Before that fix, 123 of 423 such payments aborted. With it, 15 of 544 did, all for clients that paid only every 5 s.
Standbys also take over at doors across such a cut, most often if it is one way. Some leases, mostly of 3 and 5 s, then run out before a side stream has opened.

**Cause.** A door that reaches some leaders does not send its listeners away, and passes on only those leaders' invitations. A listener may have begun there, or a lone call may have drawn it there, or a standby may have taken over.
It cannot tell that it misses an invitation. Only a standby at a door that hears a majority, and not that one, brings it back.

**Fix.** [A door says which shards it misses, and which servers to try](../hints.md). It tells its idle listeners too, 64 in each tick. A listener then listens on its second stream as well, at a server that reaches those shards.

**Test.** `TestAListenerAtADoorThatIsCutOffFromAShardIsStillInvited` in `client`, `TestTerminalsAtADoorThatMissesAShardStillPayAndVoteThere` in the simulation, and `reach.txt` for both clients.

**Tried and dropped.** On paper: listening at any second server while a shard is missing. Each would cost an arrival at every leader whenever a shard is simply down. So the second listens only once it has said that it reaches more.

**Cost.** While most of a shard's servers are dead, each listener tries to connect to them, after 24 to 72 s at the slowest. If they are cut off and still have a leader, every listener goes to them, until they are short of files.
Two streams cover two sides of a cut. With three sides, the second takes them by turns. The first release's clients ignore the hint, and fare as before.
