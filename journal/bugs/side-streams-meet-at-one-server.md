# The clients of one door all choose the same server for their first side stream

**Kind:** suspected hang. **State:** refuted, by reading. **Found by:** a tester of the fix for [detour-leaves-the-sound-shards](detour-leaves-the-sound-shards.md), by reading.

**What was suspected.** Together they might pass their terminal's limit of connections there, and be left with no side stream.

**Why it is no bug.** The limit is the same at each door, so one door's clients alone cannot pass it at another. If the terminal has more there, a door refuses no connection: it closes the oldest, and that client connects again and repeats its calls.
Connections that keep a place or a lease [are not counted](../../docs/security.md). A side stream that is lost gives its calls back to the main stream, and the next goes to the next server.

**Test.** `TestConnectionsAndStreamsAreBounded`, `TestATerminalsWaitersDoNotEvictEachOther`, and `reach.txt` in `internal/clientcore/testdata`. None has both together.
