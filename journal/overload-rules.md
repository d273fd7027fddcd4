# Which overload rules earn their place

A rule should stay only if a test fails without it. We took ten out, one at a time, and ran the tests and alternating loads. Seven had no test.

| Rule | Without it | Fate |
|---|---|---|
| Paced flushes on direct paths | No dearer in six pairs of runs, from 3% less to 1% more | Deleted |
| Paced flushes with `share_packets` | 4% and 17% more processor time | Test written |
| Early checkpoints are 48 entries apart | 15 to 17% more on a hot shard; no difference on one-core servers | Test written |
| Followers apply once a tick | 2 to 4% more, in three pairs | Test written |
| Entries grow with the threads | At 256, a hot shard committed 57,600 a second, not 70,100. At 1,024, three simulated tests fail. | Test written |
| Long batches take turns | Not timed alone. It is for ten hostile members at once. | Test written |
| A handshake's caller is checked for having left | Not timed alone. It is for mass reconnection. | Test written |
| New streams start narrow | A storm committed 16,300 a second twice, not 20,900 and 21,200 | Had a test |
| An isolated door sends terminals away | A voter that only listens is never told | Had a test |
| A leader with CPU steal hands over ([since replaced](fitness.md)) | Not timed | Had a test |

## A window that shut

One shard that was offered 70,000 payments a second committed 51,900, where the old design committed all. A mark was meant to take half a call from a window. But it also took the room that was not in use,
and answers come an entry at a time, before the client can send more. So each mark took a whole call, the window shut in one round trip, and the leader idled while it grew back by a quarter in each.
The simulation missed this because its voters answered at once, so that even a small window filled the leader. With voters that think, it showed 0.56 of capacity.

| Option | Simulated, with slow voters | Otherwise |
|---|---|---|
| Cut a marked window to twice what is in use | 0.98 | 7,271 refusals in a polite storm, which fails its test |
| Mark a share of calls, rising with their wait | 0.73 | It hides the fault in part |
| **Cut only a window that is less than half in use** | 0.98 | Every test passes |

**That did not close the gap.** On a slower machine, in turns, the shard committed 47,000 to 50,800 against the old design's 66,000 to 72,500. Its replica's thread is now busy 87% of the time,
and in one profile spent 19 µs on a commit where the old one spent 13. No one thing explains that: tracing is about 1 µs, and the rest is spread over admission, postings and applying.
Marking after 300 ms, no bound on calls in transit, and gentler windows each changed nothing that we could tell from noise. Eight full entries in flight gave 4 to 15% more, but every member would wait behind them. [Later work](hot-leader.md) made a payment cheaper.

## Storms still miss their targets

The full storm kept 0.66 of the best rate and 0.80 of the sustained one, and 0.57 with impolite clients. Its leaders' cores are full. The rate dips when the storm begins and again when everyone reconnects,
and the hostile gateway takes about 6% of a leader's core at its door. Entries of 512, with two in flight, gave from 2% less to 5% more, and failed a simulated test.

## Memory

Windows took a caller from 340 bytes to 770. But the peak was set while accounts were opened. Many accounts share a row, so a million could be opened between two checkpoints. Each now counts as a row.
With 1.25 million on a shard, the largest server took 505 and 544 MiB, where it had taken 1,000 and 1,032. The old design took 381 and 444.
