# Copying to a replica

A snapshot used to be all of a shard's rows, pulled one chunk to a round trip. With 50 million payments, a replacement had not ended after nine minutes.
Any pause of three seconds, or any election, began it again. The leader kept its log for a fixed number of entries, so a long copy was obsolete when it arrived.

Sealing bounds the rows, but it brought a worse fault: a snapshot had no segment files. In the simulator, a replica that was given an empty disk said that it was
ready with none of its history. After three such replacements, the history would have been nowhere.

## Which segments, and when

| Option | Result |
|---|---|
| Install the state, and fetch the files afterwards | A replica that was only behind would throw away rows that may be the last copy. It loses a segment in [the model](../spec/archive.pml), if the replica then counts as ready. |
| Ask for the list once, copy those, and then take a snapshot | It misses what is sealed meanwhile. The model loses a segment. |
| Keep one view of the rows while the files are copied | The log must then be kept for as long as the files take, which has no bound while the archive is down. |
| Put the list in each offer, and let offers lapse until the files are there | The list is exact, since it is read from the very rows that will be installed. The log is kept only while the live state is copied. **Chosen.** |

Two releases may write the same rows as different bytes, so half a file from one donor may not fit the rest from another. I did not give files an identity to prevent that.
The whole must be verified anyway, so a mixture fails like any other damage, and is begun again.

## Outlasting a leader

| Option | Result |
|---|---|
| Begin again with each new leader | A shard that changes its leader often never finishes. |
| Go on from another replica's rows, and reconcile the two by checksums of ranges | It would outlast the donor's death too. But payments touch accounts everywhere, so most of those ranges would differ. Not built. |
| The old leader keeps serving its view, and the follower shows Raft the result as if the new leader had sent it | The rows are those of replicated entries, so any later log agrees with them. **Chosen.** |

That alone was not enough. The new leader had cut its log while it was a follower, so the finished copy was useless. Each request now goes to every replica,
and each keeps the log that follows that view. If the donor dies, the live state is copied afresh, which is bounded.

An index no longer names a view. Each replica deletes sealed rows in its own time, so two views at one index can differ, and a late chunk of one could have been joined to the other.
Each view now has an id.

## The log

`log_megabytes` bounds it, at 2,048 by default. While nobody is catching up, a replica keeps a sixteenth of that, since a start reads the whole log. It also keeps no more than 60,000 entries
then, because each takes memory however small it is.

## Speed

A request is now answered with a burst of up to 2 MB, which the donor reads off its replica's goroutine, and the limit of 50 MB a second is gone. `BenchmarkReplace` in
[internal/server](../internal/server/replace_test.go) empties a follower of a shard with 1.25 million accounts and 3 million unsealed payments, while 2,500 payments a second go on.
Each figure is the mean of three replacements, on one busy machine over loopback.

| | From an empty disk to ready, in two runs | The longest that a payment waited |
|---|---|---|
| One chunk to a round trip | 19.0 s and 19.1 s | 46 ms and 77 ms |
| Eight chunks, or 2 MB | 6.1 s and 7.3 s | 25 ms and 62 ms |

Between distant sites the round trip is the limit again: 2 MB in 30 ms is at most 70 MB a second. That has not been measured.

## Flow control

Rows and segments each had a copier, and both [collapsed on a slow link](bugs/slow-link-copy-collapses.md). A timeout cannot tell a burst that is lost from one that is queued.

| Option | Result |
|---|---|
| A longer timeout, or one that backs off | Not built. Some link is always slower, a real loss costs longer, and a heartbeat still waits behind 2 MB: over 5 s at 3 Mbit/s. |
| A connection of its own, so that TCP does it | Not built. It would have no relay around a broken path, and the simulator would not run it. |
| A sliding window | Not built. It would fill the link, but the donor would have to keep state for each copy. |
| One burst at a time, and a request for nothing when it is late | The empty answer queues behind the burst, so it arrives first only if the burst is lost. **Chosen.** |

A burst is sized to take 150 ms, by the time between its first piece and its last. That leaves out the round trip and the donor's disk.
On a model of a link with a round trip of 30 ms, a copy uses 69 to 82% of any speed from 64 kbit/s to 100 Mbit/s.

These are real servers, with the path to an emptied replica limited by `tc`, and one run each after the change. Before it, the cases above 3 Mbit/s collapsed in only some runs.

| Link | Before, when it collapsed | The new copier | And with no second copies |
|---|---|---|---|
| 1 Mbit/s, one pause | Not run | 84 s, and 10 MB carried | 28 s, 3 MB |
| 3 Mbit/s | Not in 335 s, 125 MB | 39 s, 14 MB | 30 s, 11 MB |
| 20 Mbit/s, one pause | Not in 126 s, 313 MB | 29 s, 68 MB | 27 s, 63 MB |
| Four replicas share 40 Mbit/s | Not in 122 s, 606 MB | 22 s, 80 MB | 16 s, 62 MB |
| Segments at 10 Mbit/s, one pause | Not in 94 s, 116 MB | 28 s, 32 MB | 25 s, 29 MB |

Three guesses were wrong.

- Small pieces passed for ordinary late packets, so the mesh sent [second copies](second-paths.md) of them across the same link. The last column is without those.
- Dropping a burst that had a gap, and halving the next, did not move 300 KB in two minutes when a fifth of the packets were lost. The receiver now keeps what came in order, and asks for the rest.
- Buffers that grew by appending seemed harmless. `BenchmarkReplace` took 13.2 and 14.3 s with them, and 7.8 and 9.8 s with the old copiers, though on a machine whose load varied. Each is now allocated once.
  Side by side, with a million payments, it took 6.8 and 7.8 s, and the old copiers 7.2 and 8.6 s.

Raft's own appends are not paced like this. A follower that catches up from the log may have 8 MB of them queued, with heartbeats behind them, but none is sent twice.
