# A listener misses invitations at a door that reaches only some shards

**Kind:** broken promise (payments that avoid a dead shard go on). **State:** open. **Found by:** a tester of the fix for [detour-leaves-the-sound-shards](detour-leaves-the-sound-shards.md).

**How it showed.** In that bug's scene, the 72 waiters also listened, and were named as voters in payments on a sound shard. Before that fix, 123 of 423 such payments aborted. With it, 15 of 544 did, all for clients that paid only every 5 s.
Standbys also take over at doors across such a cut, most often if it is one way. Some leases, mostly of 3 and 5 s, then run out before a side stream has opened.

**Cause.** A door that reaches some leaders does not send its listeners away, and passes on only those leaders' invitations. A listener may have begun there, or a lone call may have drawn it there, or a standby may have taken over.
It cannot tell that it misses an invitation. Only a standby at a door that hears a majority, and not that one, brings it back.

**Fix.** None.

**Test.** `TestAListenerAtADoorThatIsCutOffFromAShardIsStillInvited` in `client` is expected to fail.

**Tried and dropped.** On paper: letting the side stream listen too. A client with no calls has none, and each one would cost an arrival at every leader while a shard is down.

**Cost.** None.
