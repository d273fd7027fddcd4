# One queue at the leader, and a window at the door

## The problem

Three controllers guarded one queue, and shared no signal: a throttle in each client, a window for each shard at each door, and the leader's own limits.
They had grown to 25 rules. Twelve could be switched off together without failing a test, and goodput had not risen while they were added (0.71 to 0.90 of the best rate at `054d86a`,
0.52 to 0.97 at `ae58768`). And one member could still stop the rest. Its 8,400 open payments deposed each new leader, and one terminal with no account wrote 5 MB a second to every replica.

## What lost

**Doors that infer a queue from round trips** (until `825c27d`). A round trip also has voters, distance, elections and starved processors in it, so most rules subtracted those again.

| Step | Result |
|---|---|
| Halve a window when answers are slow | 0.11 of the best rate, simulated, at ten times capacity |
| Size it by Little's law, with a floor and a reserve for newcomers | 0.99 simulated, where refusing was free; 0.21 and 0.04 on real servers |
| Meter refusals, cap idle windows, widen warily, keep room for the best rate | 0.14 to 0.76 |
| Allow a queue of 30, 100, 200 or 300 ms | Longer was better in a storm: 22,200 against 27,400 commits a second for the first two, and 34,737 against 43,529 for 100 and 300. At 100 ms, `failover` on a full machine had a p99 of up to 22 s. |
| Let a leader's refusal narrow the door's window (`4b58633`) | Unfair, since the refusal was one member's and the window everyone's. An honest member committed 5,464 to 7,183 of 20,000, and all of them without it. |
| Give a lease a pass for one payment (`a240a63`) | A lease on a quiet shard bought room on a full one, 300 times of 300. |

**Quotas at each door.** A terminal used six doors. **A throttle in the client.** It needs the good will of untrusted parties and the hash from account to shard, and it held payments back from a shard that had recovered.

## The choice

The leader knows how long each call has waited, and who sent it, so it decides. Members take turns in one queue. An answer that waited long is marked, and the mark shrinks only that caller's window.
[docs/admission.md](../docs/admission.md) has the design. Three parts of it had alternatives:

- **A deposit, not a rate, for disk space.** Any rate that suits an honest gateway lets a hostile one fill a disk. What tells them apart is whether their payments commit, so that is what gives the deposit back.
- **The leader checks a claim to be finishing.** Passes at the door had to guess, and could be hoarded. The shard knows whether a vote is an invited voter's first.
- **A refusal is slow.** A call beyond the window may be sent on for 300 ms, and is refused only after 1.7 s. That bounds the rate of refusals with no further bucket.

| | Before | After |
|---|---|---|
| Rules about overload, in servers and clients | 25 | 20 |
| All rules of overload, pacing and liveness | 68 | 63 |
| Named constants in the files that hold the first row | 58 | 41 |
| Lines in those files | 2,111 | 2,344 |

The design began with twelve. Drills added eight: turns on the way to the leader, turns at the door's sockets and long batches, a window for awaits, narrow new streams,
a narrower window near the door's budget, watches that are retold in slices, credit at the door, and a rate for large invitations. The other 43 are about connections, batching and elections, and have not been counted again.
So the rules are fewer, but not far fewer, and the lines are more. [Taking them out one at a time](overload-rules.md) found little to delete.

## What we got wrong

- **Windows started fully open.** The first storm collapsed to 0.01, with elections: a gateway let its whole limit in before one mark came back. The old design had learned this too. They now start at 1,024.
- **Entries a quarter as large** helped one-core servers, and took a larger shard from about 60,000 commits a second to 32,000 to 46,000. Their size now follows the threads.
- **A mark took away all unused room.** Answers come an entry at a time, so [a busy window shut in one round trip](overload-rules.md#a-window-that-shut).
- **We made the leader's queue fair, and not the way to it.** Ten members' windows together put seconds of work ahead of everyone's: 4,108 honest payments failed, with five elections. Turns on that way, and at decoding, made that 149 and none.
  Nor did we bound what a door reads from a member with many callers. [That took a credit for each member](floods.md).
- **A repeated proposal lost its deposit,** so a terminal that retried through an outage was refused for 17 s. `drill impatient` found it.
- **We expected slow refusals to make impolite clients harmless.** Two full storms kept 0.85 and 0.80 of the sustained rate with polite clients, and 0.50 and 0.57 with impolite ones. A door shares its
  processor with a leader, and reading a request costs nearly the same whatever the answer. Refusing after 1.7 s instead of 0.3 took a short impolite storm from 13,571 commits a second to 15,537.
- In the old design, we believed a gain that was noise, because the runs had not alternated. And we reasoned that a narrower window refuses the heaviest member first, and did not test it.
