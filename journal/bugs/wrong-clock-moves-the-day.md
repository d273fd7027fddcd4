# Two wrong clocks reset every daily limit, and let an order be paid twice

**Kind:** wrong answer. **State:** partly fixed. **Found by:** a tester of clocks.

**How it showed.** Two of a shard's three wall clocks were a day ahead for five seconds. Every account could then spend its limit again, and an order was paid twice. After a step of 401 days, no sale could be refunded.

**Cause.** Days, orders and refunds went by the id clock, which follows a wrong clock and never comes back.

**Fix.** From version 3 the ledger keeps [a calendar](../../internal/shard/ledger/calendar.go). An order's time is lease time. A sale is too old once the id clock had passed it 400 days of lease time ago. A day ends when the date has changed and the deadline clock has counted the day's length. A spender's row keeps the day before, which counts again if the date comes back.

From version 4, only [time that a monotonic clock has measured](../measured-time.md) renews a limit. After a blackout, a debit that fits only the new day's limit aborts as `unavailable`.

**What is left.** After a blackout of all of a shard's voters, and of the [other machines that it asks](../measured-time.md#measuring), limits renew late by up to its length, at the midnights of the next 24 hours. Clocks that are still wrong after those 24 hours are believed, which can make one day short.

**Why a blackout of every machine has no fix.** Assume that servers learn the time only from their machines' clocks and from each other, that a monotonic clock does not outlast a boot, and that a cluster must serve after a blackout with no operator.
In one run, all machines stop at noon, and boot 18 hours later with the right time. In another they boot at once, with clocks that are 18 hours ahead and stay so. Their disks and clocks are the same in both, for ever, so they answer each debit alike.
The first run owes a new limit at once, and the second only after 12 hours. A late limit can be mended and an overspent one cannot, so both wait.
Their midnights go on differing, so one of the runs has every later one wrong, and a system can choose only when to change sides. We do after a day, since long blackouts are commoner than clocks that nobody mends.

**Test.** The stories `wrong-clocks` and `midnights`, `TestClocksThatAreAheadAtAnElectionBeginNoDay`, and two random ones: `TestClocksThatAreWrongForUnderADayNeverGiveALimitEarly` and `TestWithRightClocksALimitIsExactButForTwoDaysAfterABlackout`.
`TestALimitRenewsAtOnceAfterABlackoutAcrossMidnight` shows what is left, and is expected to fail.

**Tried and dropped.** On paper: days in lease time too. Every outage would then move midnight. And days by the date alone, which gives a new limit for as long as the clocks are wrong.

**Cost.** A blackout lengthens an order's time and a sale's. A sale from the day after a leap of the id clock may stay refundable for a day more. Clocks that are set by over an hour make one day last up to 47 hours. One more row for each shard.

**A second attempt on the proof,** on paper. It holds. The place of the backups has a clock that the first assumption leaves out, and a shard asks that place after a blackout anyway. But it is one more wall clock, and so could only make the second run rarer.
