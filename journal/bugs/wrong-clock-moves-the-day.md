# Two wrong clocks reset every daily limit, and let an order be paid twice

**Kind:** wrong answer. **State:** partly fixed. **Found by:** a tester of clocks.

**How it showed.** Two of a shard's three wall clocks were a day ahead for five seconds. Every account could then spend its limit again, and an order was paid twice. After a step of 401 days, no sale could be refunded.

**Cause.** Days, orders and refunds went by the id clock, which follows a wrong clock and never comes back.

**Fix.** From version 3 the ledger keeps [a calendar](../../internal/shard/ledger/calendar.go). An order's time is lease time. A sale is too old once the id clock had passed it 400 days of lease time ago. A day ends when the date has changed and the deadline clock has counted the day's length. A spender's row keeps the day before, which counts again if the date comes back.

**What is left.** If most of a shard's clocks are ahead past midnight when it elects a leader, that looks like an outage, and a day begins. Each limit can then be spent once more until the clocks are right. Orders and refunds are safe even then.
It is the same if clocks that were behind when a day began are put right at an election.

**Why that has no fix.** Assume that servers learn the time only from their machines' clocks and from each other, that a monotonic clock does not outlast a boot, and that a cluster must serve after a blackout with no operator.
In one run, all servers stop at noon, and boot 24 hours later with the right time. In another they boot at once, with clocks that are 24 hours ahead. Their disks and clocks are the same in both, so they answer a debit alike.
The first run owes it a new day's limit, and the second owes it `over_limit`. One of the two promises must give way. We keep the first, since outages are commoner than a majority of wrong clocks, and the second is mended as soon as the clocks are.
The proof needs every machine to have stopped. One that lives through the election could tell the runs apart by its monotonic clock, if it was not suspended meanwhile. That was not built.

**Test.** The stories `wrong-clocks` and `midnights`, and `TestOrdersAndDaysGoOnThroughTheUpgrade`. The simulator no longer excuses an order or a day after a step of the clocks.

**Tried and dropped.** On paper: days in lease time too. Every outage would then move midnight. And days by the date alone, which gives a new limit for as long as the clocks are wrong.

**Cost.** Time without a leader lengthens an order's time and a sale's. A sale from the day after a leap of the id clock may stay refundable for a day more. Clocks that are set by over an hour make one day last up to 47 hours. One more row for each shard.
