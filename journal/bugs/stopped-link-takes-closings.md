# With a link stopped, closing an account or a period took reads away

**Kind:** stall (P71, P80). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After an accepted loss had stopped a link, `account close` and `settle` were taken, and never confirmed. From then on that account, its owner's list of accounts and every earlier settlement could not be read.

**Cause.** A leader refused only payments for a stopped link. A closing looked at whether a link was stalled, which one with an empty outbox is not, and a period's close looked at nothing.

**Fix.** While any of its links is stopped, a leader refuses a change that would begin a closing, and the close of the open period. Repeats, freezes and reopenings go on. A close that a third shard takes reaches both ends of the link, so earlier settlements can still be read. One that was taken before the link was found to have stopped [needs a restore](accepted-loss-needs-a-restore.md).

**Test.** `TestNoClosingAndNoCloseOfAPeriodBeginsWhileALinkIsStopped`.

**Tried and dropped.** On paper: giving an earlier settlement while shards differ on the open period. Each page names the open period, and [neither would be true](open-period-read-too-soon.md).

**Cost.** What is refused could not have been confirmed. At first it also refused [a close that was needed](forgotten-close-cannot-be-repeated.md).
