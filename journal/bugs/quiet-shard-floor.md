# A quiet shard's floor stood still

**Kind:** broken promise. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** An id that first arrived five windows after it was made committed. So did a lost one, five windows after `close-gap`.

**Cause.** The floor rises only to marks, which only entries make. An idle leader logged nothing.

**Fix.** An idle leader logs the time whenever a mark is due, and at least every 10 s, so that an election loses little of a window. Closing a gap makes a mark.

**Test.** `TestTheFloorOfAQuietShardRises`. Every simulation with a short window also ends by waiting for the floors of its idle cluster. Its wait for replicas to catch up now leaves out entries that have only the time, since those never end.

**Tried and dropped.** On paper: having `Apply` fill in the marks of a quiet time. An election would still lose all of that time.

**Cost.** An idle shard syncs an entry every 10 s.
