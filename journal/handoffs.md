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

## Under the beat

A hand-off is one chain: a door reads the release, the leader logs it, and a door tells the next waiter. With [one beat](beat.md) of 2 ms for all of those, a queue moves at most 500 times a second.
These are `go run . locks -lockers queue:1000` in compare/, one run each on a quiet 32-core machine.

| | Hand-offs a second |
|---|---|
| ZooKeeper 3.8.0 | 448 |
| `b50153b4`, with timers in place of the beat | 533 |
| The beat, with early forms of the two rules below | 747 |
| The same with a pace of 4 ms; with none | 731; 703 |

- A machine whose leaders hand a lease straight on, over about 64 times a second, says so in its report. Doors and paths everywhere then shed the beat's least length, and keep only what queueing asks for.
  So one member can make the cluster spend its spare processor time, but no more. Leaders keep the whole beat, or every shard would sync for each call.
- After such a release, other calls wait up to four rounds, and at most 5 ms, to share the next one's entry. Otherwise the last holder's new request is logged first, and the next release waits for its sync.

The two were not timed apart on that machine. On four crowded cores the second gained nothing: 530 against 531. The last row shows that pacing no longer limits a queue: what is left is a sync, and the wake-ups along the chain.

`drill hot-account --full` gave 432 a second with those early forms, against a target of 1,000, and 175 for its waiters that never renew. I guessed that the quicker beat made the other shards sync too often,
and that a fixed wait of 2 ms ran out before the next release. The rules above answer both guesses, and gained little: one run at `f018f10d` gave 486 and 231.

## Where the 2 ms go

A throwaway build noted the time at each step of each hand-off, in every process of `drill hot-account --full`. It had 1,000 waiters, and spans of 3 s. The machine had 32 cores, and its host kept them waiting for 9 to 21 s in each 50.
These are medians in µs, among the Go client's own waiters.

| Step | Three runs | With the data in memory, twice | With no other load but the credits |
|---|---|---|---|
| From the client to its door's router | 143 to 167 | 131, 134 | 126 |
| To the leader's goroutine | 173 to 195 | 166, 154 | 134 |
| Into an entry | 23 to 28 | 21, 21 | 19 |
| Until the last replica begins its write | 376 to 429 | 365, 357 | 329 |
| That write and its sync | 457 to 592 | 7, 6 | 397 |
| Until the leader has applied it | 286 to 348 | 237, 236 | 226 |
| Through a door to the next client | 456 to 532 | 422, 434 | 381 |
| Hand-offs a second | 495, 395, 426 | 625, 647 | 541 |

I expected to find waits, and there are none. A hand-off takes 1.02 entries, and its release is logged in under 30 µs. With no beat at all while the queue moves, three runs gave 440, 392 and 343, so that was dropped. The last two columns had none either.

A quarter is the sync. The rest is six trips over loopback and about a dozen wakings of threads, so **even a free disk would miss 1,000 here.** I take the wakings of idle virtual processors to be what costs. On two cores that were never idle, the small drill's steps other than the sync took 740 µs, and not 1,600.
Pollers and replicas that spin while a queue moves might save that, but one member could then burn a core or two of every machine. It was not tried.

## Beside the bare chain

A logged hand-off is six trips and one sync in sequence: client, door, leader, followers, and back. The system `bare` in compare/ makes only those, with a process for each part, and no TLS, Raft or threads.
These are single runs of 2 s at `6e45a7a5`, on an idle machine of 32 cores:

    go run . locks -systems bare,tollgate -lockers queue:100,free:1 -rounds 1 -warmup 1s -duration 2s

| A second | The bare chain | Tollgate | Share of the limit |
|---|---|---|---|
| Hand-offs among 100 | 1,308 | 794 | 0.61 |
| Among 1,000 | | 695 | 0.53 |
| Among 3 | | 601 | 0.46 |
| Among 100, with the data in memory | 2,546 | 1,004 | 0.39 |
| One locker alone, whose lock takes two chains | 635 | 250 | 0.39 |
| `drill hot-account --full`, the Go client's waiters | 510 to 755 | 297 | About a half |

**The target of 1,000 is missed, and no change was made.** Of the 1.26 ms among 100, the bare trips are 0.39 and the sync 0.37. The target leaves 0.24 ms for all else, which now takes 0.5.
A trace of the system calls showed no single wait in that. The leader passes from its poller to its replica's thread twice, each follower once, and the client between goroutines.
The lone locker is held by the beat of 2 ms, as any caller is that makes one call after another.
The drill's twelve servers and 5,000 clients share one machine and one disk. In a later run the bare chain gave 1,141 alone, and 510 to 755 in eight spans beside the drill, on a host that kept it waiting for 16 s. So under that load the limit itself is below the target.

**Only a hand-off that is not logged would go much faster,** at four trips and no sync. The leader would log tokens for the next waiters in advance, and tell each as the last one's release arrived. It was not built, since it breaks exclusion:
A sends a write, and then releases; the leader tells B, and dies; B reads; the next leader knows of no release, and takes A's late write. To refuse that write, every election would have to end the leases of a moving queue, and today none does.

## Waiters that never renew

Each had to show that it was alive after its grant, which took a second entry. Now the leader answers the second in line early, so that it asks again. If that call is under 50 ms old at the next release, it goes into the same entry and accepts the lease.
A waiter that dies in that time costs a whole lease, as one that dies just after accepting always has. No rule of the shard changed.

With 1,000 such waiters, in the runs above, it went from 222, 221 and 222 hand-offs a second to 414, 364 and 252. The host starved the last of those, for 116 s.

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
