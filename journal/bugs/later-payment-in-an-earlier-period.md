# While a close spreads, a later payment can fall in an earlier period

**Kind:** two promises that contradict each other. **State:** a limit, and not fixed. **Found by:** a tester of the fix for [open-period-read-too-soon](open-period-read-too-soon.md).

**How it showed.** Two shards were cut apart, and period 1 was closed at the first. A payment there was read to be in period 2, and one that began afterwards at the second was in period 1. That lasts as long as the cut. The settled figures still add up.

**Cause.** Each shard opens the next period when it hears of the close. api.md promised that a payment is in the period that was open when it committed, which needs one moment of closing for all shards.
The runbook promises that payments which avoid a shard that is out of reach go on, and each of their postings can be read, with a period that never changes. Both cannot hold:

1. Suppose that they do. Cut two shards apart for good at any moment, and pay at each in turn, reading each posting. Periods never fall, so both shards must end up giving the same one.
2. Take a close that succeeds, and cut after its last message. Both give period 2.
3. Cut one message earlier. Its sender cannot tell the difference, and gives 2. So, by the first step, does the other.
4. Go on until no message arrives. The shard that was not asked to close gives 2, in a run that it cannot tell from one in which nobody closed anything.

This is the problem of the two generals. Clocks do not help, since the shards would have to agree in the same way on whether there is a time of closing.

**Fix.** This is no fix. Payments go on, since otherwise one shard's failure during a close would stop the whole network. `ClosePeriod` succeeds only once every shard has closed, so a payment that begins after that answer is never in the old period.

**Test.** `TestMoneyIsNeverSpentInAnEarlierPeriodThanItArrivedIn` in `internal/shard` pins what api.md now promises in place of one moment of closing.

**Tried and dropped.** All on paper. Holding commits from the first marker until the last stops every sound shard for as long as one is down.
Closing in two phases, and giving up if a shard is silent, stops them for as long as the shard that decides is down, if it fails between the phases.
Committing, and choosing the period afterwards, stops their statements and feeds in the same way. Only hiding the postings leaves the same periods to be read later.

**Cost.** None, since nothing changed.
