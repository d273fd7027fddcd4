# A copy in another region

**The problem.** A restore applies every log since the last backups, which is up to six hours of them. It did so twice: in `recover`, and on each server. That cannot take a minute. And the place itself may be lost with the region.

**The decision.** A *mirror* is a second place, whose bases are seconds old. One goroutine copies the logs there. Another runs a restore's first step again and again: load the bases, apply the logs, check the links, and store the cut as new bases. It then removes what precedes the bases that it has just loaded, and so knows to be sound. It removes only along unbroken logs: what precedes a gap may be [another history](bugs/mirror-still-follows-a-fork.md), and costs one copy of the live state.
It [leaves a cluster](bugs/mirror-follows-a-practice.md) only once that is marked as replaced.
A takeover is then an ordinary `recover`, which has been rehearsed every 15 s. An ordinary restore stores its cut too, so its servers apply nothing.

The options were weighed on paper.

| Option | Why it lost |
|---|---|
| Raft learners in the other region | Their logs end at different points, so a takeover must still go back to a cut, which a replica cannot. Each leader would also feed a distant follower |
| Shards that stay open on the mirror's disk | It spares loading them each round. But it needs a durable format, a lock, its own sealing and its own rules for splits and holes, and a takeover must still get the rows to the servers |
| Fresh bases in the cluster's own place | Leaders would take them for their own, and stop backing up. Nothing would outlive that place |
| **A second place** | Its price is that each round reads and writes the whole live state |

I had [rejected](salvage.md#who-replays) storing a restore's cut, since that writes to the one copy that is left. But no name is written twice, so it can harm nothing, and if it fails the servers apply the logs as before. A rehearsal writes nothing.

## Measured

Three shards on three servers had a million accounts, and 300,000 payments since their backups. All ran on two cores of a busy machine, three times each, in turn. One server has all three shards.

| | `recover`, in seconds | One server's `restore` |
|---|---|---|
| `58cd319e` | 2.4, 2.3, 2.5 | 2.2, 2.4, 2.7 |
| With the cut stored | 2.5, 2.4, 3.1 | 0.8, 0.8, 1.0 |
| From a mirror | 1.2, 1.2, 1.5 | 0.8, 0.9, 1.1 |

The mirror's rounds took 1.5 to 4.4 s, beside the servers. The small `drill disaster` gave a `takeover_s` of 2.2, and lost 1,275 ms, where a restore from the place lost 978.

No history was sealed in those runs. A restore that stores its cut must seal all that its logs have, even what the archive has too. Neither that nor a mirror of the peak has been timed.

## What it leaves

A second reader found these. None has been shown on real processes.

- A mirror that is left running, against the guide, can still remove a takeover's point. The mark that ends it comes after that point is chosen, may fail to be written, and is not written with `--generation`.
- If logs stop coming while backups go on, the mirror stays where it is. Only `restorable` shows that.
