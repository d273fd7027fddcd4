# Shipping logs

**The problem.** A restore lost everything since its backup, and backups were taken only when somebody asked. At the peak, each minute between them is 2.4 million payments.

## One time for all shards

No entry has a lower id clock than an entry that it depends on, so the entries below any time are a consistent cut. Packets' headers nearly gave that already,
but a header is stamped before its messages are packed. So `Link` and `AccountFound` carry the clock of their sender's last entry.
The simulator checks it after every entry. With neither way of carrying the clock, its sixth seed fails.

## Who takes the backups

| Option | Why, or why not |
|---|---|
| One server takes a cut, and copies all of it | All the state and history pass through a server that also leads a shard. It would need an operator's rights, and one shard's hole would cost a copy of all sixteen. Not built. |
| **Each leader copies its own shard, at any moment** | The logs bring the bases to one time, so they need not be a cut. No server asks another anything. |

The price is that nothing compares the shards' links when a base is taken. A restore does, and a shard that is known to have lost data ships nothing.

## Where the next leader begins

| Option | Why, or why not |
|---|---|
| List the place | Followers would not know what to keep, so an election during an outage would leave a hole. Not built. |
| Tell the followers in a message | A restart of all forgets it, and the whole log is shipped again. Not built. |
| **Log it** | Every replica knows, even after a restart. That entry is in the next piece, so an idle shard stays fresh with no timer of its own. |

The log says what was sent, but only a listing says what is there. So a leader surveys the place, and has one rule: if that cannot restore what was shipped, or the base is due, take a base.
That covers a new cluster, a restore, a hole, a changed address and an emptied bucket. But a base must not hide a place that has more than the shard, so each leader first [compares the two](bugs/all-disks-go-back.md).

## What it costs

`tollgate bench workloads/peak.yaml --duration 20s --rate N`, with and without `--backups FOLDER`, in turns, at a5140c9a. One 32-core machine held the 48 servers and the load.

| Each of three runs | Without | With |
|---|---|---|
| 10,000 a second: p99, ms | 53.6; 67.3; 50.5 | 51.5; 50.1; 50.5 |
| Servers' µs for a commit | 1,435; 1,341; 1,240 | 1,333; 1,245; 1,303 |
| 40,000 a second: p99, ms | 42,948; 9,710; 910 | 8,843; 3,184; 492 |
| Servers' µs for a commit | 1,097; 511; 493 | 526; 502; 492 |

No cost shows, but runs differ by more than the 3% that was the aim. The machine cannot hold 40,000 a second either way, so that p99 says nothing. The first run without shipping waited 191 core-seconds for its host.

Profiles say more. Two shards took 2,500 payments a second each, as at the peak, on a crowded machine. Shipping had 1.04%, 1.15% and 0.84% of the servers' samples, not counting the collection of its garbage.
Compression had 0.64%, and the replica's goroutine 0.08%. The logs took about 130 bytes a payment.

Not measured: a bucket in place of the folder, and the wait while a large base is taken. That is read as slowly as any backup, but on the leader.

## Wrong guesses

- **Ages by the date.** A clock that was a month ahead would have expired all but the newest backups, and hidden a lag once it was set back. Ages now go by lease time and the id clock.
- **Stopping at the first log that is dated too late.** After such a jump, every later date led to the time before it. A date is now turned into a time of the id clock at the nearest earlier point.
- **`If-None-Match` on every upload.** Some stores refuse it, and no name is used twice anyway.
- **A test's store is ready once it takes an object.** SeaweedFS takes one, and then none for 15 s.
