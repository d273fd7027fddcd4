# Coming back from a blackout

## The problem

On 48 machines with 250,000 terminals and 60 million accounts, every server lost power. Doors opened 5 to 8 s after it came back, waits were normal only after 27 s, and about 11,500 clean payments failed.

We rebuilt two shards of that size on one machine, and killed them. Reading the log took 0.1 s, loading the accounts 2.4 s, and the election 0.7 s. The payments that had fallen due meanwhile then took 2.3 s more.
So each second before the first commit is paid for again in backlog, and [reconnecting terminals](reconnecting.md) compete with that backlog for the processors.

## The options

| Option | Result |
|---|---|
| **[Session tickets](handshakes.md) that every door honours** | A handshake takes 124 µs at a door, where it took 343. |
| **Load accounts without garbage, and read postings by scans** | With 3.75 million accounts, the median of five starts fell from 2.1 s to 1.5, and the peak of memory from 910 MB to 750. |
| **Give up a TCP connect after 3 s** | A machine without power refuses nothing, so a client's time limit grew to 16 s, and the kernel's pauses within it to 8. This is reasoned, since one machine always refuses at once. |
| Halve an idle client's longest pause, to 1 s | Recovery took 3.25, 3.25 and 3 s, against 3, 3.5 and 3 s. Dropped. |
| Let in first the voters that have open invitations | A door cannot know who is calling until it has done most of the handshake, and only leaders know who is invited. Not built. |
| Open the door before the shard is loaded | Terminals would reconnect during the load. But the door would know neither who is revoked nor the time for ids, and clients would leave it for saying only "unavailable". Not built. |

The runs with the shorter pause were of a quarter of `drill blackout --full`, which is one shard, on 8 cores. In all six, every terminal resumed its session within about 4 s, no payment failed and no answer was late.

## The choice

The first three are kept. Two older rules already give some order to the rush: a client with a call to make pauses for at most 0.5 s where an idle one pauses for 2, and standbys come 10 to 60 s after main streams.
Terminals [spread out again](going-home.md) about two minutes later.

The whole drill needs 32 cores, and was run only on 16 of a busy machine, where it misses before and after. Each row is one run.

| `drill blackout --full` | Recovery | Failed | Answers over 2 s | The load's own lag, p99 |
|---|---|---|---|---|
| Before | 10.25 s | 35 | 7 | 149 ms |
| Before | 11 s | 123 | 53 | 169 ms |
| With tickets, in Go's own cache | 8.75 s | 27 | 1,083 | 338 ms |
| With all three | 7.25 s | 23 | 7,587 | 892 ms |

## Why it came to take longer

Recovery went from 5 or 6 s to between 7.75 and 11.75 once [handshakes yielded to calls](door-costs.md). They get a quarter of their time for 100 ms after any pass that leaves a socket unread, and in the rush that is always.
So terminals came back at about 9,000 a second, and each payment waited for its voter. These are `drill blackout --full` on 32 cores that ran nothing else. The first three had a switch on top of `6726154c`, and ended after 15 s.

| Handshakes yield | 60,000 were back after | Recovery, s | Answers over 2 s | Wait for the host, core-seconds |
|---|---|---|---|---|
| **To any call that is left unread** | 9.9 s | 10.5 | 0 | 23 |
| Never | 6.3 s | About 7.5 | Not read, but 5,060 violations | 2 |
| To calls that have waited 100 ms | 5.6 s | 6 | 0 | 1 |
| The same, at `526c94b3` | | 8, 6.25, 7.5 | 120, 10, 338 | 36, 2, 36 |

The third row's one good run misled us. The 2 s are a promise and the 5 s a target, so it was taken out again.

## Taking on only what can be answered

[Answers were late again](bugs/late-answers-after-a-blackout.md#it-is-back), and two rules replaced the yielding:

- **In a rush, a stream's window starts at 16 and opens as it is served** (`door/rush.go`).
- **Handshakes begin at the poller's pace:** 20 on each thread, in the time that a connection waits to be read. One that has begun is not slowed, and neither is the peer port (`accept/pace.go`).

Besides, a socket that goes first for its age is read for 128 KiB, and a change of the id clock is told to 64 callers at a time.
These are a quarter of the drill on 4 cores, which is half of what it needs, with the switches of `b897395f`. Each figure is one run on a crowded machine.

| Rules | Answers over 2 s | Failed | Recovery, s |
|---|---|---|---|
| None | 4,768 | 73 | 11 |
| The pace, with a first measure of the wait | 749 | 158 | 11.25 |
| That, with two hands and up to 250 ms of reading in a pass | 8,795 | 84 | 13 |
| The pace and the long turn | 5,195 | 137 | 11.75 |
| Narrow windows and the long turn, with no pace | 14 | 2 | 7.75 |
| **All three** | 0 | 26 | 8 |
| The same, while busy loops took a further quarter | 27, all under 2.05 s | 21 | 9.75 |
| At half the pace | 0 | 5 | 7.75 |
| That, with up to 100 ms of reading in a pass | 0; 0 | 3; 160 | 8.25; 10 |

So the windows did most, and reading more only moved the queue to the leader. In those runs the narrow windows ended all at once. The simulation then still had an answer of 2.7 s, and with gradual doubling 0.5 s.

These are the whole drill, on 32 cores that ran nothing else. The later commit has other changes too, to the beat and the store.

| | Answers over 2 s | Failed | Recovery, s | Wait for the host, core-seconds |
|---|---|---|---|---|
| `58cd319e` | 6,852 | 14 | 9.25 | 38 |
| `81c48839` | 0, 0, 0 | 4, 3, 3 | 5.25, 5.5, 4.75 | 10, 106, 7 |

## What it leaves

- **More answers were late in those runs.** That was [the load, which read them late, and doors that did so too](bugs/late-answers-after-a-blackout.md).
- None of this has been run on separate machines. A server now logs when it has read its log, and how long its start took, so that a slow one can be explained.
- A payment that was open when the power went still times out if its voter is not back by its deadline. Termination demands that.
- An idle voter learns of a short blackout only from [its keepalives](idle-clients.md), up to 13 s after it began.

## What we got wrong

- We blamed the handshakes for the late answers, since they had most of the processor time. Slowing them alone did little.
- We suspected the log, which a start reads whole and partly applies again. It was the smallest part.
- We took loading for pure computation. On a virtual machine, up to half of its processor time was the kernel's, probably in mapping fresh memory.
