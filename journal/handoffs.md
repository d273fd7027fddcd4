# Handing a lease along a queue

**The problem.** `tollgate drill hot-account --full` gave 212 and 226 handoffs a second, against a target of 500. The median
handoff was 4.0 to 4.1 ms with 5,000 waiters, and the rate was only a tenth higher with 100. So the queue's length was not the main cause.

Four milliseconds is two beats of the leader's pace. Pacing trades a little wait for larger batches, but a queue moves one
place for each entry however much is batched, so here it only costs.

| Small drill, 1,000 payments/s, three runs each in turn | Handoffs/s | Median |
|---|---|---|
| Every entry is paced (2 ms) | 240, 264, 246 | 3.9 ms |
| A holder's release skips the pace, for 10 ms after any handoff | 371, 344, 327 | 2.6 ms |
| Almost no pace (0.1 ms) | 325, 408, 358 | 2.5 ms |

The second was chosen: it gets most of the gain and leaves other shards and idle locks as they were. Its price is that a
leader whose queue is moving wakes for every message. That cost was not measured.

**A wrong turn.** I first measured the same change while the machine's load was 35 to 145, saw little or no gain, and put it aside. The
figures above were taken at a load of about 30, on 32 cores.

**What is left** is one replicated round and two hops through doors, on a shared machine whose fdatasync took 0.7 ms. The full drill
then gave 362 a second with a p99 of 7.5 ms, so the target of 500 is still missed here. So is "no worse with 5,000 waiters than with 100": 371
against 461, before the leader was killed. I did not find out why. Both need measuring on a quiet machine. docs/results/drills.jsonl has the full runs.
