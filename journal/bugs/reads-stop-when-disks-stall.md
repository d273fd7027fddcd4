# Once most of a shard's disks had stalled for 12 s, its reads stopped too

**Kind:** other promise (reads fail). **State:** fixed. **Found by:** a tester of the disks.

**How it showed.** In a stall of 18 s, a till's reads of an account were answered for 12.2 s, and then not until the disks returned.

**Cause.** A read was answered early only as part of an entry in flight. So the reads themselves used up the 128 entries that may be.

**Fix.** Once the log has stood still for 2 s, reads and repeats of finished payments wait in a queue of their own, within the same budgets. A round of heartbeats confirms each lot, and no entry is made.

**Test.** `TestReadsAreAnsweredHoweverLongTheLogStalls`.

**Cost.** In such a stall, a read that needs an entry's time is refused at once, where it used to wait.
