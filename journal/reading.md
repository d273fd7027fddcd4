# Reading history

**The problem.** Statements and feeds must not hold up payments, and a feed must cost in proportion to what it returns. In `drill long-life`, 1,000 members that each asked for a page a second were
given about 400 in all. And a review found that a statement could leave postings out after a clock was set back.

## Who reads

Reading at any replica without the leader would need a ReadIndex round, and a second place for permissions and budgets. We kept the leader's check,
which is a look-up in memory, and moved the rest. It costs a second round trip on each read of history.

## A feed of live postings

An index row for each posting would make live feeds exact, and double the rows that a payment writes. One row of owners for each 256 postings adds only a member's number to each.
That alone made a quiet member read every such row: 640 for 8 postings, in a test. So one more row for each 64 of them says which each member is in, and that test now reads under 100.
A page's work is then bounded by its limit, which the leader knows when it charges.

## A feed from the archive

**A wrong guess.** We blamed the leader's charge, but with a lower one the followers still served about 320 pages a second on a busy machine. Each block opened its file again, each posting
read a block of the table's index again, and a page began afresh after every eight postings. With one open file and one cursor for a page, and four readers, they served 995.

A member's postings are still scattered through a segment, so each takes one block. Sorting a segment by member would make a page a few reads, which would matter most for a bucket. It was not built:
statements would need another index, and audits would have to put each segment back in order in memory.

## Dates

A statement first ended at the first posting that was too old. The simulator's rule assumed the same, so it passed every such answer.

| Option | Why not, or why |
|---|---|
| Dates that never fall | After one jump of a year, every posting would be misdated for a year. |
| Read on to the end of the segment | A busy account's statement would end with many empty pages, even with true clocks. |
| **Each posting says how far it is behind the latest date so far** | A statement ends when even that date is too old. It is usually one byte. |

After a jump ahead and back, that latest date ends nothing for a long time. So each segment has bounds on its own dates too, and a statement skips those that are outside its range.
The price of exact ranges is that a statement across a clock's step is not an unbroken run of balances.
