# Overload

A shard that takes all it is offered builds a queue until every answer is a timeout. Then it is fully busy and commits nothing
that anyone still waits for. The aim: at three times capacity, keep 0.8 of the best rate, and let the heaviest senders pay.

## The design

Each door keeps a **window** for each shard: the most requests that it will have in flight there (`internal/door/shed.go`).

- A member may hold as much of a window as remains free. So the heaviest are shed first, with no list of members and no weights.
- A window narrows when answers show a standing queue of over 100 ms, to the size that Little's law says would give 100 ms.
  An answer that may have waited for a voter can show that there is no queue, but not that there is one.
- A vote, renewal or release is exempt only with a **pass**, which the door grants when it delivers the invitation or the lease
  itself. Invented ids have none.
- Refusals are metered too, and a caller that is being refused is read less often, so that one read and write serve many.

I rejected two things by reasoning, without measuring them. A fixed limit on requests in flight cannot be chosen, since capacity
depends on the machine and most requests in flight are waiting for voters. One limit for the whole door would let a dead shard
fill it.

## What went wrong, in simulation

`shed_test.go` puts doors before a shard that serves in order. Refusing is free there.

| Version | Failure |
|---|---|
| Halve the window when a round's answers are slow | At ten times capacity, goodput **0.11**. One cut was too little, after it every answer was a timeout, and I ignored those. It also shed 112 requests after an election. |
| Size by Little's law; leave a falling queue alone | 0.99 at ten times, and none shed after an election. But with a slow shard the smallest window, 16, was itself a queue: p99 547 ms. |
| Smallest window 8 | With 48 doors, chance filled it: 5% of light members' requests were shed beside a heavy one. |
| Four more places for members that hold none | 0.1% shed. Goodput 0.99 or more in all seven scenes, and p99 at most 307 ms. |

## What went wrong, on real processes

The simulation missed all of these. The figures are from a shared 32-core machine whose load average ran from 25 to 240, so a
server often had well under one core. They show direction, not size. Every run of `tollgate drill storm` made while tuning this is listed.

| Change | Size | `goodput_ratio` |
|---|---|---|
| The first version | small | 0.21 |
| Invented votes get an eighth more room than proposals, not double: they had filled the whole window. Refusals are metered. Common messages skip the generated types. | small | 0.04, with two elections |
| A resting window is 1,024, not 65,536: the flood was all in before the first answer. Invented votes cost 100 refusals. | small | 0.53 |
| Widen only on a short mean delay; longer retry hints | small | 0.54; 0.23 with two elections, on the busiest machine; 0.60 |
| The same, with four generator processes, since one lagged by 1.7 s | small | 0.66 |
| The same | full | 0.50 |
| Read a shed caller less often the longer it must stay away; hints of up to 3 s | full | 0.14, with four elections; servers got about 0.4 of a core, and windows closed to 8 |
| A window keeps room for its recent best rate | small | 0.76, but of a low best, 6,800; recovery missed |

The last change corrects my worst guess, that delay always means a queue. A server that is short of CPU is slow however little it
is sent. In a simulation of that, useful answers rose from 120 a second to 1,030.

With no hostile gateway, polls or reconnections, one shard of one-thread servers committed at best 18,400 a second. Offered 54,000,
it committed 14,800 and 17,000 in two runs, which is 0.81 and 0.93. An earlier run on a busier machine gave 9,600 of 11,600.

The `no-majority` drill found the opposite fault. I had made every timeout count against the coordinator, so a dead shard narrowed
the healthy ones' windows to 8, and bystanders kept 0.86 of their pace. Now only a proposal that waits for no other shard can blame
one, and they kept 0.99.

## What is left

**The storm drill has not reached 0.8**, and its recovery took from 8 s to over 14 s against a target of 10 s. No run broke a
promise. It has not run on a quiet machine, where the best and the storm would be measured alike.

Noise is not the whole gap. Refusing takes the same thread as committing: the door and gRPC took a quarter to a half of a
one-thread server in the storm, and a lone terminal's refusal costs a read and a write however early it is made. Clients that
hold back all their proposals after one refusal would save most of that. The small drill's single generator also falls behind,
so its votes come late.

## What the door costs

With 5,000 terminals a server, all on gRPC, and the reference mix, the door and gRPC took 31% of the servers' CPU samples. About 13 points of that
are TLS and system calls, and about 11 are gRPC's own layers. A connection takes four goroutines and about 42 KB, half of it stack.
Reading and writing the common messages by hand cut `BenchmarkStream/gateway` from 29 allocations a request to 12, counting
both ends. In the same profile, an open console and a scrape every 5 s took about 0.2%.
