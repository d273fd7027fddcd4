# Health watches held gigabytes

**Kind:** crash, security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A gateway watched the health of 1,000 services with names of 1 MiB, and held 1 GiB.

**Cause.** gRPC's health server keeps each name that is watched.

**Fix.** A request to health or reflection may have 1 KiB, and any name but the empty one is `NOT_FOUND` at once. Open watches are in [the one account](../door-memory.md).

**Test.** `TestOnlyTheWholeServersHealthCanBeWatched`, `TestOpenHealthWatchesHoldLittleMemory`, and the drill's `health`.

**Cost.** A watch of an unknown service ends, where gRPC's convention is to say `SERVICE_UNKNOWN` and stay.
