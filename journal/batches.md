# Batches, from a gateway to the log and back

## The problem

On six cores TigerBeetle committed 190,000 simple transfers a second at 12.5 µs of its servers' time, and 80,000 in two phases at 31. One shard of the first release did 75,000 at 41, and 45,000 with a vote at 59.
Its client took 1 µs a payment. Ours took 16 to 45, since it needed a goroutine, a channel and two trees of messages for each call.

## What the profile said

We expected the handling of calls one at a time to be the cost, and meant to carry them as bytes. These are µs for a payment with one vote, over three real servers at 2a8a2e5a, before sealing began.

| Applying, three times | System calls | The leader's own work | Doors and routers | Saving rows | Decoding letters and entries | All |
|---|---|---|---|---|---|---|
| 10.8 | 3.5 | 4.1 | 3.4 | 3.0 | 2.4 | 32 |

After system calls, no function had 3%. The leader's second encoding of a call was 0.3 µs, and it needs the decoded call anyway, to price and apply it. Locks were 0.7 µs in all, and readings of the clock 0.3.
Sealing later added 4 to 7 µs. Most of the rest is first touches of memory: 8,000 payments under way are larger than a core's caches. So no redesign of the way in could gain more than a tenth.

## The clients

| Option | |
|---|---|
| A request that carries many payments | Not built. A stream's batches do that already, and a second form would need its own rules for windows, repeats and partial answers |
| A future for each payment | Not built. It still wakes a goroutine for each |
| **Many calls that share one channel, through the same core** | Chosen. `Pay` and `Vote` are now batches of one, so each rule is written once |

The Go client also writes proposals and votes, and reads payments and invitations, [by hand](protobuf.md). It takes 1.6 µs for a simple payment, and 6 with the other gateway's vote, generator included (one run each, at 2a8a2e5a).
A payment that stays open leaves its batch of votes, or a stranger could keep every batch in memory. Node got the same calls, but still uses the generated code.

## What each change gained by itself

Each commit and its parent ran `BenchmarkCommit/one-vote` of `lab/costs` at the same moment on one core, three times, on a crowded machine. Figures are the change in user time.
The noise is about 3%. That benchmark has no door, no sealing and little collecting, so the last column has one profile of a real cluster before and after.

| Change | Commit | In `lab/costs` | Elsewhere |
|---|---|---|---|
| Varints eight bytes at a time | 906655fa | -1%, 0%, -1% | `BenchmarkRecord` writes in 165 ns and not 195, and reads in 200 and not 350 |
| Timers that are set in order skip the heap | addc3b97 | +1%, -3%, -3% | |
| A checkpoint is sorted by radix, and borrows its rows | 59acf755 | 0%, 0%, -4% | With the Go client's keys, sorting fell from 1.6 µs to 0.4 |
| A depositor's rates are worked out once at each moment | 5d0960cb | -4%, +2%, +2% | 0.44 µs to under 0.1 |
| A batch's calls share their memory | 29b96dbd | +3%, -3%, +2% | 17 allocations to 8 |
| The door and the router take 64 calls under each lock | 14539b21 | -1%, 0%, -1% | No gain that we could tell from noise |
| A checked vote's digest stays out of the log | 2fed11a0 | -4%, 0%, -3% | 808 bytes of log to 620 |
| Spare payments and asks are read ahead | 1e96a5d4 | -6%, -2%, -4% | |
| Settled ids have fingerprints of 64 bits | 056a4fdd | +4%, -3%, +1% | False matches had cost 0.2 µs at 120,000 a second |
| Followers take no tally; longer hashes; a smaller index | ea3afb66 | | -12%, -6%, -1% of a sealing cluster's time, beside its parent |
| Fewer timers move | 04427078 | -2%, +1%, -4% | |

## All together

`go -C compare run . shard -systems tollgate -rounds 1 -kinds KIND -history=false -warmup 8s -duration 10s -tollgate PROGRAM`, on six cores of a quiet machine, three times in turn. Figures are the servers' µs for each payment,
and the thousands committed in a second. Five clusters ran at once, so all 32 cores and the one disk were busy: compare the costs, and trust the rates little. 6202d7b9 also has the beat and asynchronous writes.

| | 8f32eda5 | 6202d7b9 | The same, built with a profile |
|---|---|---|---|
| Simple | 41, 40, 34 at 85, 82, 132 | 33, 30, 31 at 93, 86, 113 | 28, 27, 29 at 103, 91, 122 |
| Three legs | 53, 47, 39 at 76, 76, 118 | 34, 33, 34 at 87, 81, 106 | |
| One vote | 65, 57, 54 at 44, 43, 70 | 48, 46, 45 at 56, 53, 68 | 47, 44, 42 at 56, 54, 75 |

Releases are now [built with a profile](full-entries.md#building-with-a-profile).

`gateways.yaml --machines 6 --window 10s --warmup 16s --duration 10s` gained nothing. At 6202d7b9, with only 100,000 commits read again, 100,000 a second cost 192, 189 and 190 µs, with a p99 of 120 to 134 ms.
Offered 150,000, it committed 125,000 to 127,000, with a p99 of 7 s. The aim was 300,000 at 60 µs. We have no profile of those runs. In a small copy, system calls had risen from 18 µs to 28 since the beat came.

## What was not done, and why

| Idea | |
|---|---|
| Code each hot type by hand, beside its `Fields` | A prototype wrote a record in 85 ns against 135. That is about 3% of a commit, for a second description of every format |
| A branch for each length of varint | Built, and no quicker |
| Followers hash their rows and copy the leader's segment | Reading and hashing remain, and the copy must be sent, written and checked. By the profile it would save under 1 µs of 6 |
| The door works out the digest | It would take 0.3 µs off the leader, but a door that got it wrong would make replicas differ |
| Outboxes keep answers as bytes | By the profile it only moves the encoding |
| Write a quarter as many pages of accounts | About 2 µs, by the profile. A start would replay four times as many postings, and they would be sealed later |
| One limiter for each resource | Only two copies of the rule for sharing became one. All the limiters together cost about 1 µs, and [each has a test that fails without it](overload-rules.md) or [an attack that it answers](door-costs.md) |

## What we got wrong

- [Faster varints and timers had lost once](serial-core.md), and we tried again because profiles blamed them again. They gained a third of what the profiles promised.
- Two real clusters side by side differed by 10% from run to run. A first pair showed 13% for two changes that are worth about 6.
- We took 300,000 a second on one machine for a matter of the servers' cost. On 32 cores that leaves 106 µs for each payment, and the load itself took 48 to 64.
  Offered 200,000 and 300,000 with a window of 10 s, the cluster committed 82,000 and 53,000 (one run each, with the changes through 14539b21, before the beat).
  Reads of history were then a fifth and a third of the servers' time, probably for ids that had expired in the clients' queues. Each such read now decodes the catalogue once, and not three times. That gain was not timed.
