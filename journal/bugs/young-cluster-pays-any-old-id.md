# In its first window, a new cluster took an id of any age

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** An id that was 30 days old committed on a cluster that had just been made. An hour later it would have been `expired`.

**Cause.** The floor began at zero, and first rose a window after the first entry.

**Fix.** A shard's first entry sets the floor one window below its id clock.

**Test.** `TestANewShardTakesNoIDFromBeforeItsFirstWindow`. `TestAGatewayCanNeitherActForAnotherMemberNorReadIt` relied on the bug, and now takes its ids' time from a door.
The simulator's rule for the floor counts back from the first entry too.

**Cost.** A rule of version 1 changed. If most of a new shard's clocks are over a window ahead, an id that was made before its first entry expires young.
