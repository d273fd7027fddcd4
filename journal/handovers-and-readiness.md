# Handovers and readiness

**Problem.** Outside testing drained both followers of a shard and killed its leader. The winner of the election was drained, so it
handed over; the other was drained too, so it ignored that. Raft takes no proposal during a handover, gives up after 400 ms, and the leader tried again
on the same tick. A payment was decided 38.7 s late, and `status` showed a healthy leader. The same testers saw a replica ready by `/readyz`
while thousands of entries behind.

The simulator missed the first because it undid every drain within 4 s, before it checked for progress. It missed the second because no
rule compared a replica's role with the truth. With replicas left drained, 13 of its first 48 seeds failed. With that rule, 27 of the first 34 did.

## Handing over

| Option | Why not, or why |
|---|---|
| A drained replica takes leadership when handed it | Two drained replicas pass it back and forth for ever, and a server that is stopping gets it back |
| Refuse a drain that would leave nobody to lead | A later crash leaves nobody all the same |
| Only ask first: each Raft message says whether its sender is willing | It cures this case at no cost. But the word may be stale, or the order to take over lost, and then the shard stops as before |
| Only rest between attempts | Safe whatever peers do, but every attempt stops the shard for 400 ms, and with all drained none can succeed |
| **Both** | Chosen |

The rest is half a second of a working shard, then 2 s, 8 s and 32 s. It outlasts a term, since an attempt can also fail by deposing the leader, which
is then elected again. An operator's request waits only for the first half second, so that a server can still stop promptly.
An attempt lasts only while its successor answers, and for as long as that replica's slowness calls for ([why](bugs/handover-outlasts-its-successor.md)).

These are simulated runs of 30 s, from `TestHandoversThatFailCostLittle`:

| | Longest stop, before | Longest stop; all stops together |
|---|---|---|
| The order to take over is always lost | 30 s | 0.42 s; 1.6 s |
| The target wins the votes and falls silent | 3.9 s | 1.14 s; 8.5 s |
| The order is lost, and an operator asks every 10 ms | 30 s | 0.42 s; 13.8 s |

I guessed that asking first would make draining free. It did not when two replicas were drained at the same instant: the leader acted on old word, and
stopped for 405 ms. Now a replica tells its leader at once, and the leader calls the attempt off. A drained replica also used to wait 2 s longer than others to
campaign, which put its shard's failover over the target. It now just takes its turn after them.

## Being ready

A follower compared its own index with the highest commit index that it had been sent. A heartbeat's is capped at what the follower has, so until an
append arrived it believed that there was nothing more. Putting the true index in heartbeats would not be enough. A thawed process reads old heartbeats first,
and a deposed leader does not know the index itself.

So every replica, the leader too, asks for the commit index five times a second with Raft's ReadIndex, which a majority confirms. It is ready for one
second from when it *asked*, provided that it has applied up to the answer. That holds whatever is delayed, unless its own clock stops, and needs no new kind of message.
The cost is a round of heartbeats for each question.

## A log that stands still

Each server notes whether work waits: a queued call, or a running deadline or lease. If it does, and no entry is applied for 2 s, that is a trouble and a metric. An alert on
the applied index alone would not do. An idle log stands still too, and elections move it with empty entries while nothing gets done.
