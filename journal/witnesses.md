# Witnesses

**The problem.** Two majorities of three share one replica. If that one has gone back in time without knowing it, a confirmed entry is lost. Five known issues came from this, each with a proof that no fix was possible.
Those proofs assume that a shard's replicas are the only parties, and a cluster has 45 other servers.

**The choice.** A quorum is a majority and one more. Most of the servers of another shard may be that one, and they keep no log, only a small record. [The protocol](../docs/protocol.md#witnesses) has the rules.

| Option | Verdict |
|---|---|
| Five replicas | Their majorities also share only one. |
| Four replicas, with quorums of three | Four in three sites do not outlive a site. Six double the servers. |
| Tell the witnesses afterwards, and never wait | In the model, one resumed machine still loses an entry. |
| Always wait for the witnesses | One dead shard would stop another. |
| Mark an entry while the followers sync it | It saves a round trip. But if the leader dies, the floor is on no other disk, and two sound replicas cannot elect. |
| Wait for the third replica, and after a short grace for the witnesses too | The second release did. [Its witnesses lacked the last 100 ms](bugs/witnesses-lag-100-ms.md). |
| Wait for the witnesses while they are in reach, and otherwise for the third replica | **Chosen.** |

Only the last two were built.

## What it costs

These runs had the grace. Without it, every entry waits for the witnesses, as those with a replica down did.

Twelve servers in four shards ran on one 32-core machine, with two threads each. The commit before the wait, `647c8d6`, took turns with `0af6eb0`, three times.
Each cluster took lone payments, and then `peak.yaml` at 10,000 a second, which is the peak's rate for each shard. Then one replica of every shard was killed, and both ran again.

| p50 in ms, in each run | Before | After | Ratio of the medians |
|---|---|---|---|
| Lone payments | 3.8, 2.9, 2.8 | 3.1, 2.4, 3.5 | 1.09, within the noise |
| The peak | 80.4, 12.4, 13.1 | 14.5, 14.1, 15.5 | 1.11 |
| Lone payments, a replica down | 4.6, 4.0, 3.6 | 7.5, 7.1, 7.8 | 1.88 |
| The peak, a replica down | 16.1, 12.5, 13.3 | 21.4, 21.2, 19.6 | 1.60 |

At the peak, the servers' processor time for a commit rose by 2%, or by 9% with a replica down. The first run waited 134 core-seconds for its host.

These runs say nothing about the p99, which was 195 to 1,004 ms before and 119 to 279 ms after: the machine's noise is larger than the effect. All the servers also shared one disk, and had no real network.
On 48 machines, a prototype that only waited for the third replica raised the p50 from 56 to 64 ms and the p99 from 126 to 136 ms, by the medians of three runs. The real code [cost 8 of 38 ms at the p50](marks.md).

## What changed on the way

- **The gate stands in front of the library.** It caps each acknowledgement at what is settled, and holds votes back. So Raft's commit index means settled, and nothing behind it changed.
  Since the gate can drop one vote, a candidate no longer gives an election up when a voter rejoins.
- **A witness sends nothing unasked.** It was to announce its nonce every 100 ms. But a leader asks that often anyway, so every answer has the nonce, and the witness needs no clock.
- **Pre-votes go through the gate too.** Otherwise two replicas whose witnesses are down raise the term for ever. The answers also bring the nonces, just before the campaign.
- **The votes of all the replicas are not always enough.** If all three go back with their sync markers, none rejoins. So a log that is known to be below most witnesses' floors cannot win.
- **One fault could stop a shard for good.** A leader confirms an entry with A, is resumed, and gives B a longer log. The floor rules B out, and B refuses A's shorter log.
  So a log that forks from most floors drops its tail. One that is too short to tell votes, and that vote counts if most floors are past its end.
  A random seed then found that one witness may hold a floor of the beaten side, which no log reaches any more. So in a term that is known to have forked, a rejoin need reach only most floors.
  Another found a resumed leader that made the longest log and then rebooted, with every floor before the fork. So a replica saves the last term that it led, and drops its tail if another log forks from it there.
- **Marks showed up a fault of the mesh.** A slow direct path seemed sound whenever a few packets had no quicker copy. With marks, five servers at a time offered such paths as relays.
  `TestALeaderWithFewOrSlowPathsServesEveryDoor` failed 12 of its 50 cases with paths of 1 s, over 25 runs with random seeds. A path that has lagged must now keep up for as long, and 1 of 50 failed.
