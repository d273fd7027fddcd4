# Fixed records: what they could gain, and what was kept

## The problem

With a vote, one shard took twice TigerBeetle's processor time, and its leader's goroutine set its rate. A skeleton with fixed records took 0.7 µs on a replica, against 15 for the real one.
So we meant to keep plain payments as fixed records, from the gateway's frame to history. **That was not built.** A trial of it is below, with the smaller changes that were kept.

## Where a payment's time goes

`go -C compare run . shard -systems tollgate -kinds vote -history=false -profiles FOLDER` at 1c8e9ab2, on four cores of an EPYC virtual machine: 64,000 a second, at 44 µs in the profiles.

| Stage | µs | For each payment |
|---|---|---|
| Doors and pollers | 9 | 2 requests and 5 letters are decoded. 2 letters and 3 messages are encoded. 3 allocations, and a share of the sockets |
| The leader, receiving | 1.2 | 2 asks, 4 look-ups of the id, a claim, a deposit, 3 readings of the clock |
| The leader, proposing | 0.9 | The queue, the asks again, and a second encoding of both calls |
| Applying, three times | 13.2 | Each time: a payment of 576 bytes and a part; 2 accounts, twice; the open and the settled ids, twice; a deadline and an invitation; the encoding of an outcome, 2 postings and 2 accounts |
| The leader, answering | 2.5 | A digest, an invitation, 2 replies, a timer and a trace |
| The leader, sending | 0.9 | Copies, TLS and system calls |
| Followers, decoding and deposits | 0.9 | |
| The log | 1.4 | 200 bytes on each replica |
| Checkpoints and Pebble | 4.1 | 300 bytes are sorted and appended on each replica. Open payments and pages of accounts go to Pebble |
| Sealing and archiving | 7.3 | Each replica reads, hashes, indexes and compresses those bytes. The leader also tallies them, and builds the segment again to check it |

The leader's goroutine has 10.2 µs of that. Apart from system calls and copies, no function has 4%. Reading ahead is a tenth.

| The same machine's memory, over 256 MB of huge pages | ns |
|---|---|
| A read that the next depends on | 190, and 106 over only 4 MB |
| Reads that overlap: one line; nine in a row | 23; 118 |
| What a prefetch adds to 87 ns of other work: one line; nine | 16; 55 |

## The trial: a lane of fixed records

The trial in 614bd955 has a lane for two legs on one shard, with at most one voter. The log has each proposal as 88 bytes that are never decoded, and each vote as the place of its payment in a ring.
It has no admission, deposits, deadlines, traces or checkpoints, and is a second way to commit. So it is a bound on what a real design could gain in the leader and the shard. The door and history are unchanged.

Five clusters ran at once, on six cores each of an otherwise idle machine, three times, built with the release's profile: `go -C compare run . shard -rounds 1 -history=false -warmup 5s -duration 7s -tollgate PROGRAM`.
No history was checked. A cell has thousands a second, and then the servers' µs for each. In the first runs postings were not yet [packed](credits-in-blocks.md). In the second the host withheld 2 to 3 of the 32 cores.

| First runs | Simple | One vote |
|---|---|---|
| dd4c0751 | 111, 114, 118 at 38, 37, 36 | 75, 73, 68 at 53, 53, 55 |
| The lane | 159, 162, 183 at 30, 30, 27 | All six runs failed |
| The lane, with no outcomes, postings or sealing | Not run | One failed; 151, 164 at 19, 17 |

| Second runs | Simple | One vote |
|---|---|---|
| befec44f | 105, 100, 102 at 39, 39, 38 | 57, 64, 67 at 64, 58, 57 |
| The same with the lane | 159, 148, 152 at 29, 30, 29 | 87, 107, 108 at 43, 37, 36 |

The lane's first ring had 32,768 places, and probably lapped a slow vote. With eight times as many, no run failed.

**The lane gives 1.5 to 1.7 times the rate, for a quarter to a third less time.** The estimate was 2.5 times, for 55% less. It comes near that only without history, which costs about as much as all that the lane removes.
A design that keeps admission, deadlines and one set of rules would gain less than the lane did, and the lane serves only payments within one shard. We did not go on with it.

## The trial: fetching in stages

Runs of 32 calls are read ahead, and the processor waits for them. The trial in 68354634 prefetches a few calls ahead of the work instead, in five stages, in every loop of the shard, the leader and the router.

| Beside the same code without it | Time |
|---|---|
| `lab/costs` on one core at the same moment: one vote, the reference mix, simple, four shards | +1%, +4%, +4%, +1% |
| Real clusters side by side, crowded: three calls ahead; sixteen at a time | +1%; +6% |
| Sixteen at a time, on the idle machine | +1%, -1%, +4% |

The prefetches took as long as the reads that they replaced, about 125 ns for an account. We guess that they wait for the translation of the address. This machine has no counters to say.

## What was kept

| Change | Commit | By itself | Kept |
|---|---|---|---|
| The dirty set uses its places again, so its list is as short as what is open. Blocks of accounts are slices | 4ea1967f | Timed only with the next | Yes |
| From version 4 a page of accounts leaves out what each shares with the one before, and a payment's times are differences | b51452bb | With a vote, in the first runs: 79, 75, 72 at 51, 53, 54 | Yes |
| Settled ids are read ahead with no hashing in between | ecef322c | -1 to +2% of the rate | Yes, barely |
| A batch of 32 KB or more is encrypted and sent by another goroutine | Its parent | -1 to +2% of the rate, and up to 3% more time. Profiles had promised 6% | No |

| Second runs | Simple | One vote |
|---|---|---|
| Before, at 95d8c2f0 | 101, 95, 96 at 41, 42, 41 | 56, 63, 64 at 66, 58, 58 |
| The three that were kept | 105, 100, 101 at 39, 38, 38 | 57, 63, 66 at 63, 57, 57 |
| All four | 105, 100, 102 at 39, 39, 38 | 57, 64, 67 at 64, 58, 57 |
| All but the third | 104, 99, 100 at 39, 39, 39 | 56, 64, 65 at 65, 58, 58 |

So simple payments gained 4 to 6% in rate, and take 5 to 8% less time. With a vote the gain is within the noise. In the first runs all four made 121, 123, 126 at 35, 35, 34, and with a vote 78, 77, 72 at 50, 52, 56.

With a vote, TigerBeetle 0.17.9 made 106, 50, 53 at 25, 30, 30. Beside it ecef322c made 80, 77, 79 at 51, 52, 50, and dd4c0751 made 79, 77, 75 at 52, 50, 51.
**The target of 1.5 times its time is missed, at 1.7 to 2.0.** We lost the output of a second comparison. `gateways.yaml` and `peak.yaml` were not run.

## What we got wrong, and what is left

- We thought that [the earlier try at prefetching](full-entries.md) had failed because it overlapped nothing. A test of the memory alone agreed. The real code did not.
- Go tests a pointer to an array for nil by reading its first byte. In the trial of stages that was 0.7 µs a payment on each follower. Without stages, mending it gained 0 to 3%.
- We did not move the digest or the sending to the poller: on 48 machines the pollers were already about as busy as the replicas.
- Next comes history, and then the door. Each replica still sorts, appends, reads, hashes and compresses every outcome by itself.

## Tried by someone else

The pages of accounts were in [the runs that tried credits in blocks](credits-in-blocks.md#tried-by-someone-else), and nothing broke.
1,500 payers were opened in runs of 50, with differing floors, opening balances and delegates. Beside them were accounts that were closed, the two highest numbers, and up to 20,000 idle ones in another currency.
After upgrades from release 3, splits, kills and restores, each account with a posting had the balance that its feed gave, and each payer had its owner, floor and delegates.

**Not reached:** balances beyond 64 bits. The differences of a payment's times, and the sending by another goroutine, ran throughout but had no check of their own.
