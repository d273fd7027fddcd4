# Valves

## The problem

At three times its capacity, a cluster kept between a third and a fiftieth of its goodput, and tens of thousands of answers took over 2 s. Counting commits hid that: they were made, but seconds late.
Nothing said no until the work was mostly paid for. A leader marked late answers, and a mark narrowed one caller's window. But no window is under one call, so thousands of tills were hardly limited.
The leader then refused after 700 ms, doors fell behind with their sockets, votes waited there, and calls timed out with their fate unknown and were repeated.
A shard that was only credited pushed nothing back at all, since credits travel in blocks and hardly ever fill a link. [On 48 machines](where-the-time-goes.md) that failed 8% of 400,000 payments a second.

Stages showed why marks come too late. With three servers on one core, at four times capacity, a payment spent 1,147 ms at its leader, and only 169 of them in the queue that marks watch. The rest was waits for a processor, in each of its entries.

**The limit.** If the excess cost nothing, goodput would be the best rate, and an accepted payment would wait as long as at that rate. Each refusal costs a read and a write: about 6 µs, against about 100 for a commit, in one profile.
So clients that hold back can come near the limit. Clients that offer three times the capacity, and repeat each refusal for 5 s, make about ten attempts for each commit, and leave about half of it.

## The decision

A leader has a valve for each shard, which bounds its payments under way that need that shard. Each shard tells the others its standing delay, on the acknowledgements that it sends anyway. [The manual](../internal/node/admission/README.md#at-the-leader-a-valve-for-each-shard) has the rule.

- **At the leader, and not the door.** It sees all of a member's doors, so turns are exact. It has one valve of hundreds of payments where 48 doors and 50 members would have 2,400 of one or two. And its marks already narrow callers' windows, so no client and no door changed.
  The price is that a refusal costs a trip to the leader.
- **A delay counts only while the leader is swamped by its own work, and only beyond what entries take when it is not.** A valve that narrows too far ends the swamping, and so opens itself. That is what keeps a slow disk or a starved host from shutting it.

## On real servers

These are of `ba0501f2`, by [`pinned`](../internal/lab/overload/README.md#on-real-servers), against the same program with no leader ever swamped. Three servers had a core each and four shards, with 4,000 tills and 20 gateways. Each pair ran side by side on one virtual machine of 32 cores, for 7 s or, with a burst, 12.
**Its host was starved,** badly in the first two runs of most rows, so capacity varied from under 3,000 a second to about 30,000. Compare only within a pair.

| Offered | Timely a second, without | With valves | Answers over 2 s, without | With valves |
|---|---|---|---|---|
| 24,000 | 980; 33; 23,975 | 4,220; 215; 23,975 | 16,639; 39,123; 0 | 1,040; 3,155; 0 |
| 30,000 | 13,982; 18,758; 30,167 | 17,012; 19,455; 29,866 | 10; 0; 0 | None |
| 36,000 | 124; 52; 21,558 | 3,971; 106; 21,659 | 22,974; 57,004; 0 | 70; 14,006; 0 |
| 90,000 | 3,091; 33; 12,576 | 8,577; 805; 12,127 | 3,537; 94,762; 167 | 52; 4,103; 0 |
| 12,000, with 5 s at 90,000 | 3,632; 448; 11,303 | 7,307; 2,128; 14,919 | 17,003; 76,885; 0 | 3; 97; 0 |
| 90,000, ignoring hints | 67; 63; 2,375 | 1,539; 2,231; 3,115 | 437,871; 515,988; 295,979 | 324,815; 346,183; 278,838 |
| 150,000, with one hot shard | 24,622; 99,934; 136,498 | 65,641; 106,193; 117,562 | None | None |

The last row had twelve servers and only gateways. The fee account's three had a core each, and the others two. Its pairs ran in turn, so the host's changes are in them.
**Its third pair is the one on a sound host, and there valves lost a seventh,** just over capacity. Another pair, of `83525af7` against `70f7f144` at 130,000, had 108,047 against 101,933. That needs more runs.

**So valves prevent most of a collapse, and gain little where there would be none.** In the two pairs that were within capacity, no payment failed. Their p99 was 322 and 259 ms with valves, and 295 and 443 without.

**These targets are missed.**

- At three times capacity, goodput is about half of the best, and not 0.9. Leaders still hand over, up to four times in a run, with valves or without.
- Clients that ignore hints leave about a tenth of the goodput, and answers are late. They also had a fifth fewer commits with valves in one run.
- After a burst, waits were normal in the sixth second on the best host, and not within 3 s. Clients still had 5 s of payments to send.

## What each part gains

These are from the simulation, with only that part missing, unless they say otherwise. *Credited* is four shards that offer a fifth a third more credits than it can take.

| Part | Without it | With it |
|---|---|---|
| The valves | Credited, from tills: a timely goodput of 0.16, and a light member's p99 of 1,931 ms. From gateways: 1.03, and 768 ms | 0.86 and 110 ms; 1.00 and 128 ms |
| Entries' time with processors to spare does not count | Replicas 70 ms apart, at 0.8 of capacity: over 1% of payments failed | None, and a p99 of 185 ms |
| Nor does any delay while the leader is not swamped, with the row above | A disk that turns 120 ms slower, at 0.3 of capacity: 600 refusals or more | None |
| Light members pass, and each valve gains 16 a step; the narrowest went from 64 to 128 with them | Credited, from gateways at 1.4 times capacity: the p99 of that shard's own payments was 397 ms | 248 ms |

## What lost

| Option | Why |
|---|---|
| Valves at the doors, one for each member and shard, with a target of 40 ms | Built, and its code is lost. With a core for each of three servers, goodput at 100,000 a second was 23,584, 24,311 and 24,797, against 3,985, 17,179 and 23,855. But at 30,000 it was 25,705, 22,680 and 23,030, against 21,026, 27,432 and 28,058. It judged by delay alone, so on a crowded host `storm` kept 0.15 and 0.38 of its rate, and one light load collapsed |
| A rate for each shard, and a level by which clients hold payments back | A prototype kept answers in time, but refused 1% of attempts at half of capacity, and lost 30% at capacity. Released clients know no level |
| One valve for each shard at each door | By reasoning: a member at three doors gets more than one at two |
| The door's own lag counts as a delay | Built for the doors' valves. A refusal costs a slow door nearly half as much as a payment, so the lag stayed and the valves shut: 4,148 of 15,000 simulated payments were unfinished, against none |
| The newest goes first in the leader's own queue too | Built. A stall of 600 ms at half of capacity then had 2,073 attempts refused, against none |
| One valve at each leader, for all shards | By reasoning: a flood of one shard would hold back every payment of every shard that credits it |
| The least delay of the last seconds as the base | By reasoning: in a long overload it creeps up, unless the valve keeps shutting to measure it |
| Targets of 25 and 65 ms | One run each, on a host whose speed varied. At 90,000 a second they gave 22,762 and 24,486 timely commits, and 25,747 and 31,311 in all |

## What stays

Valves feed the marks, so windows, parking and the rest stay, and there are more rules than before.

- **The price of a full link.** Votes and cancels pass no valve, and a member can save up payments and end them all at once.
- **A client's halving of its own work when it is woken late.** No server can see that a client is short of processor time.
- **Narrow windows after an outage, and at a door that is behind.** A valve acts only on calls that have been read. Without the rush and the narrow start of new streams, an answer after a simulated blackout took 2.6 s. The short scenes pass without narrowing by lag, which was not tried on real servers.

## What is still wrong

- A credited shard that is suddenly offered three times its capacity needs over half a second to say so, since its entries are by then that long. From simulated tills, a third of its capacity was then timely, against none without valves, and a light member was refused.
- A log that turns 70 ms slower at 0.8 of capacity fails simulated payments, with valves or without.

## What we got wrong

- We expected to need the door's lag in the signal. Doors caught up once leaders let less in.
- The simulation's servers spoke an earlier version, so the delay was never sent, and the first runs of a credited shard showed no gain. The doors' valves had met the same trap.
- Cuts compounded while a backlog drained, and took every valve to its narrowest.
- One pause of the collector narrowed valves by a third, until the delay had to last two steps.

## Tried by someone else

The control was the same tree with every valve held open. Nothing was found.

- **A starved host, at a light load.** Three real servers shared one core with busy loops, one run each, side by side. No payment failed, and none was late. With 3 loops at 2,000 a second, both had a p99 of 135 ms. With 6 loops it was 218 against the control's 522, and at 4,000 a second 429 against 522.
- **A credited shard dies,** in the simulation, at 0.5, 0.85 and 1.3 times capacity, from gateways. The results were the control's exactly, so no valve held a payment back.
- **Counts that leak.** A patched leader panicked if it was idle with a payment still counted. It did not in that simulation, nor in 150 scenes of random faults. The real servers' logs were not kept.

By reading only: a shard's last delay stands until its next acknowledgement, so a dead or idle one can leave its valve at 128 until then. Splits and elections while payments wait at a valve were not reached.
