# Handing a lease along a queue

**The problem.** `tollgate drill hot-account --full` gave 212 and 226 handoffs a second, against a target of 500. The median
handoff was 4.0 to 4.1 ms with 5,000 waiters, and the rate was only a tenth higher with 100. So the queue's length was not the main cause.

Four milliseconds is two of the leader's batch intervals. Batching trades a little wait for larger batches, but a queue moves one
place for each entry however much is batched, so here it only costs.

| Small drill, 1,000 payments/s, three runs each in turn | Handoffs/s | Median |
|---|---|---|
| Every entry waits for the batch interval (2 ms) | 240, 264, 246 | 3.9 ms |
| A holder's release skips the interval, for 10 ms after any handoff | 371, 344, 327 | 2.6 ms |
| Almost no interval (0.1 ms) | 325, 408, 358 | 2.5 ms |

The second was chosen: it gets most of the gain and leaves other shards and idle locks as they were. Its price is that a
leader whose queue is moving wakes for every message. That cost was not measured.

**A wrong turn.** I first measured the same change while the machine's load was 35 to 145, saw little or no gain, and put it aside. The
figures above were taken at a load of about 30, on 32 cores.

**What is left** is one replicated round and two hops through doors, on a shared machine whose fdatasync took 0.7 ms. The full drill
then gave 362 a second with a p99 of 7.5 ms, so the target of 500 is still missed here. So is "no worse with 5,000 waiters than with 100": 371
against 461, before the leader was killed. On a quiet machine it gave 578, which meets the first target, and 596 against 742, which misses the second.
docs/results/drills.jsonl has the full runs.

## Why a long queue is slower

The queue is not the cause: its head leaves in constant time, and a place is found by binary search. But 100 waiters go round in 0.15 s, and never wait long enough
to ask again. Each of 5,000 waits about 8 s. Meanwhile it repeats its `Await` every 1.2 s, and its client pings the server every 0.3 s, since an answer is owed.
The drill holds all 5,000 clients in one process, which also times the handoffs.

Four spans of 4 s each, on a busy machine. The cores are means.

| Waiters | Requests/s | The drill's cores | The servers' cores | Handoffs/s |
|---|---|---|---|---|
| 100 | 4,000 | 0.7 | 5.9 | 581, 511, 475, 338 |
| 5,000 | 7,400 | 2.6 | 7.1 | 577, 536, 358, 260 |
| 100, with no pings | 4,100 | 0.8 | 6.2 | 565, 503, 527, 495 |
| 5,000, with no pings | 7,500 | 1.1 | 6.5 | 470, 497, 550, 386 |

So pings are most of what a long queue costs in processor time. The rates are too noisy to show that they cost handoffs as well.
The pings stay. Without them a waiter would take over 2 s to leave a frozen server, and if it were granted meanwhile the whole queue would wait for it.
