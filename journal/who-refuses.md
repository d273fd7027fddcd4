# Who refuses, and what

**Problem.** [The storm](overload.md) kept missing 0.8 of the best rate, with a flat profile and full leaders. I had concluded that nothing was left to remove.
This round found two small faults and mended them. **It did not move the ratio, and two cures that looked good were unfair.**
All figures are from one 32-core machine, faster than the last, on which one commit's best rate still ranged from 43,000 to 65,000.

**How I knew.** I stopped profiling, and printed the servers' counters four times a second. Three things showed that no profile could:

1. Each leader logged 46 to 49 entries a second. A slow round stretches the pace to 20 ms, and an entry holds 1,024 calls. So **a shard could not take over 51,200 calls a second**, however much time it had.
2. The leaders refused more than the doors did: 23,000 a second against 21,000. A door takes a leader's refusal for no evidence, and goes on widening its window.
3. After one storm, waits stayed at 200 to 300 ms for two seconds on servers that were 40% idle. Doors were still writing slowly to everyone they had lately shed.

## The options

The storm alone, at 165,000 payments a second offered, without the checker. Rates are in thousands a second.

| Version | Committed | Refused by doors | By leaders |
|---|---|---|---|
| As it was (`3524dd4`), twice | 46.6; 49.5 | 21; 18 | 23; 28 |
| A full entry skips the pace (`9b08ae0`). **Kept** | 47.1 | 39 | 11 |
| ... and a leader's refusal narrows the door's window by an eighth (`4b58633`) | 51.5 | 44 | 5 |
| ... and a faster sort and compressor for checkpoints, twice | 51.0; 56.7 | 47; 43 | 6; 6 |

Lifting the cap did nothing here, since the leader's one core fills at about the same rate. That is how it had stayed hidden, as [the pile-up's did](pile-up.md#the-second-round).
It should matter to a leader with more cores. `hot-debit.yaml` at 70,000 a second for 8 s, three times in turn, committed 43,224, 50,048 and 52,240 at `3524dd4`, and 65,078, 67,693 and 57,417 at `4b58633`, which had the narrowing too.

A shed session's slow pace now ends when the queue does, which is also kept. The sort and the compressor went, because their shares of the profile did not fall: 4.0% and 3.1% before, 4.4% and 3.0% after.

## Heeding the leader's refusals: unfair

Two whole drills with the narrowing committed 55,000 and 51,000 a second, where two before it had 42,000, and I believed it. They had not run in turn. An hour later five more committed 40,000 to 47,000.

Worse, a leader refuses a member that has **its share** of the queue, and a door's window is **everyone's**. I had reasoned that a narrower window sheds the heaviest first. The independent check tried it:
one gateway flooded a shard for 10 s, while an honest one paid 2,000 a second.

| | Honest payments committed within 2 s, of 20,000 | The smallest window |
|---|---|---|
| `3524dd4`, three times | All | 1,024 |
| With the narrowing, three times | **5,464; 7,183; 6,079** | 36 |
| With only the narrowing taken out, twice | All | 1,024 |

So it went (`8c01587`), and a test now forbids it. No drill had noticed: the storm's hostile gateway is soon taken for defiant, and nothing there measures the shares.
If doors are to refuse for a leader, they must refuse only the member that it refused.

## Compacting later: a loan

Compaction took 5% to 10% of a leader in the storm. Letting twice as many of Pebble's files overlap (`ec5074d`) seemed to remove most of it. One shard at 20,000 a second, side by side:

| | As it is | Twice as many |
|---|---|---|
| MiB compacted in 2 minutes | 620 | 127 |
| In 8 minutes | 2,705 | 2,479 |
| The longest compaction in those | 0.5 s | 2.2 s |
| p99 with keys that are not in time order | 138 ms | 300 ms |

It would have helped a drill of 20 s and nobody else, so it went. Larger memtables with rarer checkpoints saved about 4% of a leader, but took 150 MiB more and made commits lumpier.

## Shedding a lease's payment: still open

`failover`'s rolling restart had failed a few payments on a slow machine, untraced. Under `taskset -c 0-15` it does so here: 7 and 13 at `3524dd4`, and 0, 6 and 7 at `4b58633`. Half a machine cannot carry the peak through a restart, so doors shed.

I read the history of the eight clean payments that failed in the last of those runs, one of them before the restart. Four never got their lease. Three had their votes, and stayed pending until their deadlines, as a debit behind a lease does.
The eighth suggests why: **it held a lease, and its payment was shed eight times in 11 s**, until the lease was lost. Refusing a holder saves little, since it keeps the lease and the account's other debits wait for it.

So I gave each account's lease a pass for one payment (`a240a63`), thinking that a hostile holder would gain one call for each that it got through. Review showed three ways to gain more, and it was taken out:

- A lease on a quiet shard, on an account that is no leg, bought room on a full one: 300 payments of 300.
- The pass outlived a release by ticket, and escaped the quota of requests in flight.
- It outlived the leader's own refusals.

It did spare the payments: 10 of 217,456 first ones were shed. But `failover` on half the cores still failed 18, 5 and 12, the first beside other tests. So **shed holders are not the whole cause**.

**Next.** Trace the holders that the others waited for. Any pass should cover only the leased account's own shard, stay within the quotas, and end with any release or refusal. Judge it by `failover` on half the cores, and by the flood above.
