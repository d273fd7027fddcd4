# The simulator's oracle misplaced a waiter that was queued afresh

**Kind:** a test that failed by chance. **State:** fixed. **Found by:** the simulator's fresh seeds.

**How it showed.** Seed 1007000001300016 failed with `fairness`: "has lost its place for no reason". The shard had done right.

**Cause.** One entry passed over a confined terminal's two waiters, lifted the confinement, and queued the first afresh. The oracle took that one to be still at the front, so the second had no excuse.

**Fix.** The oracle tells a claim from a later one with the same ticket, by its number of arrival. The old one must have been rightly passed over, and the new one is judged at the place of its call in the log.
That is stricter than before: a waiter that is dropped and queued again within one entry always counts as having lost its place.

**Test.** `TestAWaiterThatIsQueuedAfreshIsJudgedAtItsNewPlace`, which also shows that a place lost for no reason is still caught; the seed, in `TestSeedsThatOnceFailed`. The seed passed with this change alone.

**Cost.** None.
