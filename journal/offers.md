# Taking the witnesses' round out of an entry's wait

**The problem.** Since [every entry waits for its mark](bugs/witnesses-lag-100-ms.md), a round of the log is four trips and two syncs in sequence: to a follower and back, and then to the witnesses and back.
A payment with a voter has three rounds. With sites 20 ms apart, the simulator's p50 went from 68 to 160 ms.

**The roofline** is a bare majority: two trips and one sync, or one round trip to the nearest other site. That is 60 ms for three rounds.

**Chosen: followers endorse the leader's offers at the witnesses,** where trips are dear. [The protocol](../docs/protocol.md#witnesses) has the rule.
A round is then three trips and two syncs. But one witness is beside the leader and one beside each follower, so only two of those trips cross between sites.

A witness makes the very mark that the leader would have made from those acknowledgements. So a floor means what it did, and no rule of elections, rejoining or salvage changed. Nor did the witness's file.

## The options

| Option | Trips and syncs in a round | Verdict |
|---|---|---|
| Late marks, from the leader | 4 and 2, and it may wait for the last mark's answer | Kept where trips are cheap, and as the fallback |
| Offers and endorsements | 3 and 2 | **Chosen** |
| Marks that carry their entries, or *tails* | 2 and 1 | The quickest, until processors are busy. A floor may then be on no replica, which changes every rule of recovery. [Below](#tails) |
| One wait for marks in each payment | 4 and 2 in two rounds of three | Not built. An invitation leaves the cluster, so the first round must wait. A link's message could leave on all three replicas' word. But the payee's shard logs it for good, so its reads would have to wait for the sender's marks too, and for ever if that shard is dead. It saves at most one round of marks in three, and waits for the slowest replica |
| The witness syncs the offer, and raises its floor only in memory | 3 and 1 | Not built. After a blackout it could not tell whether the last offer was confirmed. Either a dead leader then stops the shard, or a disk that lost its last write goes unnoticed |
| A follower's word alone | 3 and 2, with fewer packets | The leader may not have synced. After a blackout that kills that follower, the other two cannot reach the floor |

## The simulator

Each cell is the p50 / p99 in ms, of one run on six shards. The near hosts stall for about 4 ms at a time, and a trip takes about a millisecond. The commit of tails has that scene, in the simulator's test of trips.

| | Late marks | Offers | Tails | A bare majority, which is unsafe |
|---|---|---|---|---|
| Near sites, the peak's mix | 40 / 69 | 31 / 55 | 25 / 52 | 24 / 52 |
| Packets for each payment there | 17 | 29 | 21 | 13 |
| Sites 20 ms apart, a voter and a remote payee | 160, at `71c58930` | 71 / 73 | | |
| The same, with previews | | 49 / 52, and 49 / 69 on later code | | |

## Real processes

One idle machine of 32 cores, three runs each. Each cell is the p50 / p99 in ms, and under it the servers' µs for a commit. No run broke a promise or failed a clean payment.
Small clusters ran side by side on cores of their own, and shared a disk. `--apart` delays the links between sites in a proxy.

| | Late marks | Offers | Tails |
|---|---|---|---|
| `small.yaml --apart 20ms --warmup 30s` | 149 / 261, 134 / 250, 134 / 253 | 52 / 102, 72 / 121, 53 / 100 | 51 / 97, 51 / 96, 51 / 97 |
| | 2,531, 2,355, 2,644 | 5,273, 5,316, 5,508 | 4,903, 4,689, 5,076 |
| `peak.yaml --machines 6 --doors 3 --terminals 2000 --accounts 400000 --rate 5000 --apart 20ms --warmup 35s` | 225 / 362, 221 / 356, 241 / 394 | 148 / 240, 144 / 294, 127 / 198 | |
| | 934, 928, 960 | 1,511, 1,373, 1,509 | |
| `small.yaml --rate 1000 --apart 2ms` | 43 / 72, 38 / 68, 38 / 62 | 32 / 59, 28 / 53, 27 / 47 | |
| | 2,647, 2,616, 2,507 | 3,414, 3,201, 3,114 | |
| `small.yaml --rate 1000`, with offers forced on | 22 / 41, 23 / 43, 22 / 42 | 22 / 46, 23 / 44, 24 / 46 | 15 / 29, 16 / 32, 15 / 33 |
| | 2,700, 2,527, 2,639 | 2,830, 2,793, 2,660 | 2,975, 2,925, 3,005 |
| `peak.yaml --machines 6 --doors 12 --terminals 40000 --accounts 2000000 --window 10s`, likewise | 51 / 90, 46 / 76, 45 / 81 | 45 / 92, 45 / 79, 45 / 75 | |
| | 380, 340, 340 | 358, 353, 357 | |
| The same, another time. The first column is the default, whose packets were those of late marks | 45 / 78, 47 / 79, 53 / 91 | | 42 / 69, 41 / 67, 43 / 70 |
| | 339, 353, 399 | | 372, 364, 389 |
| `small.yaml --rate 8000`, on 4 cores with its load | 37 / 68, 33 / 61, 30 / 54 | | 30 / 63, 28 / 61, 27 / 56 |
| | 318, 330, 333 | | 361, 376, 378 |
| The same at 14,000 a second, of which the servers took 2.5 cores | 55 / 116, 46 / 88, 42 / 76 | | **101 / 273, 76 / 180, 66 / 159** |
| | 184, 189, 188 | | 182, 177, 181 |

**On loopback offers gain nothing, and cost about 5%.** There a round's time is its syncs, and they save none. So a leader makes them only while its usual round trip is a millisecond or more and its processors have room, or the sites are 3 ms apart.
Where they are made, a thin load costs a quarter more processor time, and between distant sites up to twice as much. Part of that is the beat, which late marks had slowed: they made only 40 to 70% as many syncs. The full peak's cost between distant sites was not measured.

**The target of 70 ms between distant sites is met on two shards, and missed on sixteen.** With two, half of the payees are local, so the p50 is under three rounds.
With sixteen, offers took off 81 ms, about as in the simulator, and 144 were left. Those 48 replicas shared one host and its disk, on which the peak's p50 is 45 ms with no delay. The rest was not traced. Terminals that had yet to leave distant doors would explain it.

## Tails

Commit `05a337b0b` has them, behind `TRIPS_MODE=tails`. A mark leaves beside the append, and carries the entries that a majority may lack. A replica with no leader takes them from a witness.
A leader that marks early must not go on without its witnesses in that term, so it holds an election where it would otherwise have waited 200 ms. They have no version gate, and a salvage ignores them.

They take 11% off the p50 and 12% off the p99 at the peak on one machine, and a third off a light load's p50. They are not the default.

**They lose on busy processors,** by two thirds at the p50 and twice at the p99. Their own code is not why: a commit cost no more there, and in a profile on a crowded machine the witness took 4% either way.
The beat was slower, with 0.07 to 0.10 syncs a commit against 0.10 to 0.14. We infer, and have not tested, that it misreads them. It lasts three times as long as entries take beyond the quickest of late, and tails halve the quickest.
An entry that does not fit in the tail's 60 KiB is marked late, and so seems to queue. A slower beat then makes more such entries.

**Their far worse tail on starved hosts did not come back.** Two pairs of runs on 48 machines had shown it. We suspected their elections, and froze the same servers of four clusters at the same moments: `tools/starved.py`, in that commit.
Of twelve servers, ten lost a tenth of their time and two lost 40%, in stalls of about 100 ms. Each cell is the p50 / p99 of 24 s, and no payment failed.

| Late marks | The default | Tails | Tails that wait for their witnesses, and hold no election |
|---|---|---|---|
| 50 / 522, 48 / 544, 65 / 789 | 50 / 522, 50 / 567, 64 / 830 | 48 / 551, 45 / 547, 59 / 767 | 52 / 542, 54 / 891, 68 / 773 |

Tails left 2 to 4 terms in a run, among 21 to 27 changes of leader. So on those 48 machines the cause was more likely the beat, as above, or the hosts themselves, which differed from run to run.

**Their model is not finished.** It is `TAILS` in that commit's `witness.pml`, on top of the rules for the sides of a fork. Three searches hold: a resumed leader with reads, a resumed follower, and a resumed leader beside a blank witness.
The two with a resumed leader and a follower's lost disk did not end. With `DISOWNS`, `SomeoneCanBeElected` fails. That check does not know that a tail can be taken, and its trail was not read.

**What to try next** is a tail that is no floor. The witness syncs the offer with its entries, beside the replicas. It raises its floor only on a majority's word, as now, but needs no second sync.
That is three trips and one sync. Only a witness that has lost power is unsure of its floor, so no leader should need to leave its term. It has not been modelled.

## A decision that is sent early

This would overlap the payee's round with the coordinator's. It is modelled in commit `2ae8179d2`, and not built.

1. The coordinator's leader sends the credit as it proposes the entry that will decide it, with that entry's position and sum. The payee's shard logs it, and posts nothing.
2. Once the entry is applied, the coordinator says so. The payee's leader acknowledges that from memory, if it has applied the credit, and puts it in its next entry. Any read or debit waits for that entry anyway.
3. A new leader there asks about each credit that it inherits, before it reads that account.

That small model finds money readable as soon as "committed" is heard, and catches a broken variant of each rule. The last round becomes two trips and no sync. A dead coordinator holds up reads only after the payee's shard has also changed leader.
But the payee's shard has then synced the writes and their condition, and not the decision, which **Durability's words require**. The leader must also foretell what `Apply` will decide, and cuts, splits, closings and periods each need a rule.

## What we guessed wrong

- That followers' marks would be the poor relation between distant sites, with their third trip. That trip stays within a site.
- That an endorsement needs only its sender's incarnation. With five replicas, an acknowledgement also tells the leader of a third's, and makes it forget that one's word.
- That tails' elections were what lengthened their tail.

## Tried by someone else

The outside check ran on `afd3c5aa1`, with offers forced on for six seconds in seven. Commit `2d695bda5` has that change, and the faults that were added.
Up to three runs shared four cores of a crowded machine, and none was repeated for a better result. A first try of 9104 ended early, for want of `nft`.

| Seed | Cluster and faults | Episodes | Attempts | Marks from offers | What broke |
|---|---|---|---|---|---|
| 9101 | Blackouts, and old and empty disks and sites | 11 | 59,907 | 38,000 | P9, P22, P34 |
| 9102 | Blackouts and bad disks, during a split, a spread, a move and a removal | 15 | 101,933 | 89,000 | P9, P22, P34, P131, P132, P147 |
| 9103 | Power cuts, and two lost disks | 4 | 28,720 | 15,000 | P9, P20, P22, P57, P115 |
| 9104 | An upgrade from the third release, moves of a witness and a replica, and a split, under blackouts and bad disks | 19 | 82,955 | 71,000 | P22 |
| 9105 | Power cuts, a replica and a witness that forget together, two lost disks, and blackouts with no place | 12 | 69,417 | 44,000 | Nothing |
| 9106 | Five replicas: such pairs, old sites, and blackouts | 7 | 50,636 | 67,000 | P9, once |

**No confirmed payment was lost, and nothing panicked.**

- The first three runs stalled at the same moment, beside a build. For a minute their servers were never all ready at once, though each shard led and its followers kept up. Answers were late, and payments expired. Starvation is the likely cause, but that was not shown.
- P34 is the checker's gap. In that stall an account's opening was never confirmed, and the rule does not expect `not_permitted` from the intended owner of an account that does not exist.
- In 9104 the rig started two added servers on the old release after the finish, and they rightly refused.

The unchanged program ran drills with `--apart 6ms --untimed --seed 77`. `lost-disks`, `old-disk`, `grow`, and `upgrade` from the third release had no violation. The load ran late in all four. `upgrade` failed 26 clean payments and `grow` 11, where the limit is 0.

**Not reached:** a resumed machine, and offers at a high rate.
