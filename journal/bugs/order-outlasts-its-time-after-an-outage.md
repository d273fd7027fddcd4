# After an outage, an order is a duplicate for longer than its time

**Kind:** changed promise. **State:** open. **Found by:** a tester of the fixes.

**How it showed.** An order had 10 s, and its shard was down for 8 s. It was still a duplicate after 12 s.

**Cause.** An order's time is lease time, [so that no wrong clock frees it](wrong-clock-moves-the-day.md). That leaves out time without a leader, and the age of a restored backup.

**Fix.** None is possible. Assume that servers learn the time only from their machines' clocks and from each other, that a monotonic clock does not outlast a boot, and that wall clocks may all be wrong.
In one run, an order of an hour is paid, and all servers are down for two hours. In another they boot at once, with clocks that are two hours ahead. Their disks and clocks are the same in both, so a repeat of the order gets the same answer.
If it commits, the second run pays twice within the hour. So it must abort in both, which moves no money. `GetOrder` gives the payment that has the order, with its date.
A replica that lives through an outage could measure that one. It would shorten only those outages, and was not built.

**Test.** `TestAnOrdersTimeIncludesAnOutage`, which is expected to fail.

**Tried and dropped.** On paper: the deadline clock, which counts outages by the wall clocks.
