# A payment fell in a period that had been said to be closed

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the core.

**How it showed.** With two shards cut off from each other, `ClosePeriod` succeeded. A payment that was made 3 s later was in that period, and dated after its `closed_at`. The figures still added up, and `tollgate settle` waits anyway.

**Cause.** The first shard answered as soon as it had closed the period, and its time was given as the period's. The others close it when they hear.

**Fix.** Its leader holds the answer until every shard's marker is back, as it does for [a closing account](credit-after-closing-was-confirmed.md). `closed_at` is the last shard's.

**Test.** `TestAPeriodIsSaidToBeClosedOnlyWhenEveryShardHasClosedIt`.

**Cost.** The call takes two more rounds of the log, and its fate is unknown while a shard is down.
