# Settlement

## The problem

Members pay each other their net positions, so the positions of a period must sum to zero, and no payment may be in two periods or in none. Under load a payment is nearly always
posted on one shard and not yet on another. The figures must also be there years later, cost an ordinary payment nothing, and not come from reading a day of postings, which is 48 GB at peak.

## Where a period ends

| Option | Why, or why not |
|---|---|
| At a time of day, by the postings' dates | A payment's legs are dated by different shards, so one near midnight is split. Not built. |
| At [an audit's cut](consistent-cuts.md), with the operator's program doing the sums | That cut is a snapshot which a restart loses, so an interrupted run must take another. The result would live in the operator's files, where no member could read it, and two operators would get two different periods. Not built. |
| A period's number in every decision | It works, but a shard still needs to be told that no more of the old ones will come. |
| **A marker on every link** | Chosen. A payment is in the period that was open at its coordinator when it committed. Links keep their order, so the markers before a decision say which that was, and the last marker says that nothing more will come. |

These are the markers that were turned down for audits. A message for each pair of shards is nothing once a day, and no entry has to be split, since nothing is copied.

The operator's call goes to one shard and names the period. So there is one log entry that decides, and a repeat or a rival finds it done. The other shards close when they hear a marker,
so the period is settled even if the operator's machine dies at once. It is a consistent cut: money that arrives in one period cannot be spent in an earlier one.

## Where the figures come from

| Option | For | Against |
|---|---|---|
| A running total for each member and currency | No pause | A look-up for every posting on every replica, and a row for each active member at each checkpoint. Not built. |
| **Adding up the balances at the close** | An ordinary posting adds to nothing. The member's check, which adds up postings, comes by another route. | A pause, and only net figures: no turnover, and no count |

A position is the member's total at this close, less that at the last. The few postings that arrive after the close are added to it.
`BenchmarkClosePeriod` has 1.25 million accounts, all changed, as one shard has at peak. In three runs each on a busy shared machine, closing took 31 to 42 ms with 50 members, and 49 ms with 10,000.
The shard applies nothing else meanwhile. With many more accounts or members, the pass would have to be spread over several entries.

A posting stores its period, which is one byte for the first 127 periods. Each shard also keeps the numbers of a period's first and last postings, and those become a cursor for the feed.
So a member's check reads only that period. Positions stay in the live state for ever: some 8 bytes for each member, currency, shard and period.

## Restores

A restore loses the periods that were closed after its backup, and members then make their lost payments again. If those fell into several ordinary periods, they would be settled twice, and nothing would show it.
So no period closes until every shard has said that its floor has passed the gap, and the one that has them all is marked. The cluster cannot know what the lost periods said, so taking the difference is left to the operator.

## What we guessed wrong

The first design had at most one period closing on a shard, since a shard closes the next only when it has settled the last. But shard A may have heard from everyone while B still waits for C.
Then B has two, and a late posting of the first must be added to both totals. The story `periods` plays that.

The simulator closes a period about every 700 ms, at a random shard. In 24 seeds it settled 343, and 1,014 postings arrived after their period had closed.
