# Tracing a payment

## The problem

On 48 machines the median payment took 28 ms, and a bare skeleton with half as many hops took 13. Nobody could say which hops had the difference.
An operator was no better off. One histogram said that payments were slow, and the runbook then had them try each leader in turn.

## The options

**Spans that travel with the payment**, as in OpenTelemetry. Every hop would be seen, the terminal's too. But calls are batched into packets, entries and link messages,
so each format would carry a context, and the log would keep it. A collector would have to run. And the hops take a millisecond or two, which is about
how far machines' clocks differ. We did not build it.

**Tracing one payment in a hundred.** That gives the histograms for less, but it misses nearly all of the slowest payments, which are the ones that people ask about.

**Each server times what it sees, on its own clock.** A payment passes through its coordinator's leader at every step: the proposal, the last vote, the decision and the last
acknowledgement. So a few times noted there divide its wait into stages that add up exactly. The leader's reply says how long it held the call, and the door takes that
from its own figure. What is left is the way there and back, with any election.

## The choice

The third. The times live beside the leader's other soft state, and nothing is logged. Each server keeps a histogram of each stage, and its five slowest payments in each 30 s.
They leave with `Describe`, so there is no new call and no collector.

In a profile of 48 servers on 16 cores, at 10,000 payments a second, the functions that trace had 0.7% of the servers' processor time.

Voters are ranked apart. Their median was 62 ms where the rest of a payment took 21, so in one list they would hide everything that an operator can mend.

What it cannot do: see the way between a terminal and its door, tell a voter's thinking from its network, or follow a payment across a change of leader.

## What it showed

These are means in milliseconds, from one run each of 14 s: `tollgate bench workloads/peak.yaml --rate 10000 --terminals 10000 --accounts 500000`, on 16 cores of one machine, with `tollgate slow` beside it.
A local cluster of that size has a pace of 8 ms. Separate machines have 2.

| | `door` | `queue` | `log` | `deliver` | `answer` | `leader` | Servers' cores |
|---|---|---|---|---|---|---|---|
| A pace of 8 ms, profiled | 2.1 | 4.1 | 1.7 | 9.0 | 1.9 | 21.3 | 8.1 |
| The same, and a link's packet wakes a resting leader | 2.1 | 4.1 | 1.6 | 8.8 | 0.2 | 19.3 | 8.7 |
| 4 ms | 1.2 | 2.1 | 1.8 | 5.5 | 0.8 | 13.3 | 9.8 |
| 2 ms | 1.1 | 1.3 | 2.5 | 5.2 | 0.8 | 12.6 | 11.6 |

A payment with a voter waits half a pace for each of its three entries, which is more than it waits for disks. Waking for links saves 2 ms and costs 7% more
processor time or so, and was left out.

## What we guessed wrong

- That `prepare` is a wait for another shard. The slowest payments, at over 400 ms, were waiting on their own shard, behind a lease. The first version named no shard for them, or the wrong one.
- That a call arrives when the leader first sees it. A resting leader leaves its inbox unread, so that wait would have been blamed on the network. Packets are stamped as they come off the wire.
