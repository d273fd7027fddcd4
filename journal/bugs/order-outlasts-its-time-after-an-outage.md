# After an outage, an order is a duplicate for longer than its time

**Kind:** changed promise. **State:** partly fixed. **Found by:** a tester of the fixes.

**How it showed.** An order had 10 s, and its shard was down for 8 s. It was still a duplicate after 12 s.

**Cause.** An order's time was lease time, [so that no wrong clock frees it](wrong-clock-moves-the-day.md). That left out time without a leader, and the age of a restored backup.

**Fix.** From version 4 it counts [every outage that a voter's machine, or one of up to twelve other shards' machines, lives through](../measured-time.md), less a thousandth and a round trip.

**What is left.** A blackout of all those is not counted, nor is the age of a backup that is restored on other machines.
In a cluster with over twelve other machines, one that lives through it may not be among those asked. That bound is a choice. A door is never asked, since it is not trusted.

**Why a blackout of every machine has no fix.** Assume that servers learn the time only from their machines' clocks and from each other, that a monotonic clock does not outlast a boot, and that wall clocks may all be wrong.
In one run, an order of an hour is paid, and all machines are off for two hours. In another they boot at once, with clocks that are two hours ahead. Their disks and clocks are the same in both, so a repeat of the order gets the same answer.
If it commits, the second run pays twice within the hour. So it must abort in both, which moves no money. `GetOrder` gives the payment that has the order, with its date.

**Test.** `TestAnOrdersTimeIncludesAMeasuredOutage`, `TestOneWitnessMeasuresAnOutageForAnOrder`, `TestAnotherShardsMachineMeasuresABlackoutOfEveryVoter` and `TestAnOrdersTimeRunsWhileEveryServerIsDown`. `TestAnOrdersTimeIncludesAnOutage` has a blackout, and is expected to fail.

**Tried and dropped.** On paper: the deadline clock, which counts outages by the wall clocks.

**A second attempt on the proof,** on paper. It holds. The place's clock, or a terminal's, is one more wall clock, which the proof lets be wrong.
