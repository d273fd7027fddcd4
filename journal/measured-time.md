# Time that a monotonic clock has measured

**Problem.** Only wall clocks said how long a shard had been without a leader. Days and deadlines believed them, so wrong ones
[renewed daily limits](bugs/wrong-clock-moves-the-day.md) and [moved deadlines](bugs/one-clock-behind-moves-deadlines.md). Orders did not, so they
[outlasted their time](bugs/order-outlasts-its-time-after-an-outage.md) by every outage. Yet in nearly every outage some machine stays up, even if its server does not.

**The rule.** Time has passed if a voter's monotonic clock says so. Where none can say, whatever depends on the answer is refused.

## Measuring

A machine's uptime is `CLOCK_BOOTTIME`, with the name of its boot. A leader asks its shard's replicas and witnesses for theirs each second, and logs bounds on them.
Its successor asks again. Each machine that has not rebooted has measured the gap, and the first entry carries the result.

| Option | Verdict |
|---|---|
| Each voter notes its uptime with its last entry or mark | On paper. It adds to every write and to the witness's record, a witness's floor may lag, and a lost disk loses the note |
| One counted clock that all packets raise, as they do the id clock | On paper. A machine that returns brings time from before the last order, which then counts against it |
| **The log has the voters' uptimes** | Chosen. No voter keeps anything, and it works across lost disks and restores |

- Up to twelve other shards' machines are asked too, spread evenly over the cluster, in case every voter reboots. They were first left out because a leader's first entry cannot wait for them. It need not: a replica asks from the moment that it has no leader, and uses the answers that have come. Asking all would cost shards times machines. Doors are not trusted with it.
- One machine shows that time has passed. So orders, refunds and days count the most that any has measured, less a thousandth for drift.
- It takes as many as a majority of the replicas to show that no more has, since a clock may stand still or be resumed. With so many, wall clocks count only within those bounds.
- The bounds are a round trip apart, and that would add up over elections. So deadlines still take [the wall clocks'](wall-clocks.md) word within them.
- A leader whose own clock has stood still has logged the others' as too low, until it logs fresh readings: within 2 s under load, or 12 s when idle, or at once if it finds that it was resumed.
  So a successor is sure of no time from before it received the last entry. Only if its own server has also restarted in that time does the pause count against what was logged since.
- Only the last leader's readings count. Older ones would add a gap from before an order to that order's time.

## After a blackout

**Deadlines** go by the wall clocks. Witnesses whose clocks agree stand in for one missing replica, so one wrong clock is outvoted. If they are wrong just as that one is, they outvote the right one.
With no witnesses, two clocks may disagree. A yes or a draw is then `unavailable` if its deadline has passed by the later one.

**Days** follow the date at once. For a day of measured time the ledger also keeps the midnights that it would have had without the blackout, and a debit must fit the limit by both.

| Option | Verdict |
|---|---|
| End the day only when its length has been measured | On paper. With right clocks, a debit just after the true midnight counts on the old day, and the same date then gets a second limit |
| Doubt only the first midnight | On paper. Clocks that are 23 h 59 min ahead at 23:59 give a second limit two minutes later |
| Catch up an hour a day | On paper. Half a day's blackout would disturb twelve mornings |
| Have an operator confirm the date | Not built. It would end the wait sooner, and takes a new call |

## Wrong guesses

- That a day's spending should count until the first measured midnight after the next day begins. An idle shard notices midnight late, and then waited a whole day. It is the first after the day's last entry.
- That measured time needs none of the 250 ms that deadlines allow for skew. In seed 500000000019256 a leader was resumed from 16 ms before, and a payment timed out that much early.
- That the cluster's version could say when to ask for clocks. A young replica learns that only by applying its log, just as it needs the answers. Until then it goes by each machine's release. That alone would not do, since a machine may go back to the last release.
- That witnesses could stand in whenever a replica is unheard. In seed 7100010100 two wrong ones sided with a wrong leader after a plain election, and its stamps were a second ahead. They now count only while time that was not measured is in doubt.

## Cost

A leader sends each of those machines one small query a second, and logs about 25 bytes for each. Monotonic clocks are trusted not to run fast, as they are for leases.
If a hypervisor stops all the voters' clocks at once, that time is not counted, even if an election follows. Before, it was counted if one did.
