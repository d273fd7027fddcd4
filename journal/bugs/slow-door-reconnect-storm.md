# A brief burst tipped the cluster into a collapse that its clients sustained

**Kind:** broken promise. **State:** partly fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Six servers on one core, and 6,000 terminals with a burst of three seconds. 1,055 clean payments failed, there were 22,390 resumed handshakes where 6,000 are due, and the median wait was still 4.4 s ten seconds later.
After a first fix, a slower core still failed 35 to 281, and a busy machine thousands.

**Cause.** Clients took a slow door for a dead one. They swapped after 200 ms and closed after a second, and each move brought a handshake or an arrival, and every open call again, to a door that was just as slow.

The rest was no regression. With two busy loops on the servers' core, `7c2e87b` failed 127 and 0, and `e757cdc` 82 and 0. The histories showed that the queue was in the doors' unread sockets, where no window or priority applies.
A vote lay there for up to 9 s, and four things kept it so:

1. Each terminal put all its payments into its socket, and the door started them all, ahead of the votes for those that it had started before.
2. A waiting terminal pinged again 150 ms after each answer. One run had 143,000 pings, for about 75,000 calls.
3. An attempt was given up after 4 s, often just as it was read. It was made again, and its answer was thrown away. In a collapse, doors served little else.
4. Terminals swapped to and fro between two slow doors, each time to the back of the line, and heard no invitation until the new door had read their hello.

Besides, the poller charged its own pauses to the member that it was reading, which then waited until every other had had as long.

**Fix.** A client looks for evidence that the silence is general. While its standby is silent too, it waits about 5 s. A standby that answers slowly must prove four times as fast as the main stream.
For 10 s after leaving a silent server, the client gives a ping up to eight times as long, and after a late ping up to sixteen, or twice while a lease or a place in a queue is at stake.
For those 10 s it also pings later, gives an attempt longer, and, if a ping took over 250 ms, swaps only when told to or for [a prompt standby](slowness-never-ends-on-a-long-path.md). A ping that waits sets a ceiling on new work, which lasting answers in time raise again.
The poller charges a turn no more than its bytes can have cost.

Each pair ran side by side, on a crowded machine, with busy loops on the servers' core:

| Busy loops | Failed at `e757cdc` | Resumed handshakes | Failed with the fix | Resumed handshakes | Median wait 10 s later, with the fix |
|---|---|---|---|---|---|
| 3 | 444 | 6,927 | 0 | 6,101 | 33 ms |
| 3 | 696 | 7,635 | 0 | 6,127 | 33 ms |
| 6 | 9,592, and no recovery | 21,780 | 7 | 6,251 | 123 ms |
| 6 | 16,890, and no recovery | 19,989 | 103 | 6,476 | 1.5 s |

**Since then** [doors say how far behind they are](../hints.md), and narrow the windows themselves. That replaced all of the clients' guesses above, and the cost below. On a very crowded machine it passed both runs with no busy loop.
With busy loops, runs there vary too much to rank the two designs. All but the first ran side by side:

| Busy loops | Failed at `67a36917` | Failed with hints |
|---|---|---|
| 3 | Not run | 723 |
| 3 | 0 | 0 |
| 8 | 10 | 627 |
| 8, with the cores exchanged, and hints by the mean wait | 2,052, in 154,922 attempts | 1,649, in 100,298 |

**And since then** a door that is behind [turns tills' payments away, and recalls them](../recalls.md). In the simulated burst no answer is late any more, and the longest wait is 7 s. On real servers, before tills held back their new work, with three busy loops on their core, the burst then failed one run of two, and the one run without the change. How many payments failed was not kept. It passed one run with no loop.

**Test.** `TestABurstOfTillsAtSlowDoorsIsAnsweredInTime` and `TestABurstAtSlowDoorsFailsNoPaymentAndCausesNoHandshake` in the simulation, `slowness.txt` in `internal/clientcore/testdata`, which both clients run, and `TestAPauseOfThePollerIsNotChargedToTheOwnerThatItWasReading`.
`TestABriefBurstFailsNoPayment` is the burst itself, and is expected to fail.

**Still open.** Three runs with no busy loop, on that crowded machine, failed 0, 0 and 137. The last had a median wait of 2.6 s ten seconds later.
Below about 2,300 commits a second, the burst is more than can be worked off in that time, whatever clients do.
In the failures that were traced, the invitation came 7 s late or more. The likely cause is a swap early in the burst: the old door stops listening when it reads its hello, which may be seconds before the new door reads its own.
Listening at the old door until the new one has spoken has not been tried.
[The fix for late answers](late-answers-after-a-blackout.md) may have made the worst runs worse: its entry has the figures.

**Tried and dropped.** Being as patient with a stream that has no window: in the simulation of overload its unread backlog only grew, and an impolite terminal was never answered in time again.
Reading sockets in plain order, without members' shares, and capping the poller's charge with no other change: 557 and 295 failed. Spacing swaps further apart failed more than not swapping, in four pairs of four.
Refusing at once a `Pay` that has lain unread for 300 ms, with a pause of eight times its wait: in the simulated burst the slowest answer fell from 2.7 s to 1.5, but 5,524 of 15,000 payments had not ended 13 s after it, against none.
Keeping eight times as the longest wait: on the slowest runs it left 13,550 and 12,915 handshakes.

**Cost.** All of this is for 10 s after a sign of slowness. A client may stay about 11 s with a server that dies then, unless its standby's server tells it to swap. It stayed for one at first, and for 5.9 s after the first fix.
If only its own path goes dark, a standby that is slow too does not take over sooner. An attempt that a slow server ignores is made again after up to 34 s, or 6 s for a lease or a waiter.
New work may wait at the client, so a payment's first attempt can be seconds late.
`peak.yaml`, cut down to 7,000 a second on three cores, failed 12 and 19 payments with the fix, and 0 and 53 without. The load ran late in all four runs, so they show no difference either way.
