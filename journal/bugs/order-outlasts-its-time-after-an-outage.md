# After an outage, an order is a duplicate for longer than its time

**Kind:** changed promise. **State:** open. **Found by:** a tester of the fixes.

**How it showed.** An order had 10 s, and its shard was down for 8 s. It was still a duplicate after 12 s.

**Cause.** An order's time is lease time, [so that no wrong clock frees it](wrong-clock-moves-the-day.md). That leaves out time without a leader, and the age of a restored backup.

**Fix.** None: it is the price of never paying twice. Only wall clocks can measure a time in which no server ran, and servers that restart with theirs a day ahead see exactly what they would after a day's outage. Whatever frees the order in one case frees it in the other. `GetOrder` gives the payment that has the order, with its date.

**Test.** `TestAnOrdersTimeIncludesAnOutage`, which is expected to fail.

**Tried and dropped.** On paper: the deadline clock, which counts outages by the wall clocks.
