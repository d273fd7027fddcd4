# Storage

**Problem.** Every payment is applied on three replicas of two or three shards, and must be remembered for ever. Whatever a replica does for each one is multiplied by all that.

**The shape,** from the start: the Raft log is the only write-ahead log. Accounts and open work are in memory. Once a second what has changed goes to Pebble in one unsynced batch
with the applied index, and the log is compacted behind Pebble's flushes. Most open payments come and go between two batches and never reach the disk. Replicas have identical rows
at the same index, which is what lets `tollgate audit` compare them. Postings and outcomes have since [moved to files of their own](history-once.md).

Each change below followed a profile. The machine was shared with other work, so compare only figures that were taken in turn.

## The Raft log: Pebble or segment files

| One synced append of 1,500 bytes; three runs each, in turn | Time | Processor |
|---|---|---|
| A second Pebble database (the last commit with it is `64d88cf`) | 755, 762, 765 µs | 254, 268, 244 µs |
| Segment files, grown ahead with zeros (`165773f`) | 371, 347, 361 µs | 99, 96, 89 µs |

Pebble hands each sync to another thread, appends to a file whose size then needs syncing too, and later flushes and compacts entries that nobody will read. The segments cost
about 350 lines of our own. We did not try a log library: the simulator needs the log to run on Pebble's in-memory file system, and the sync marker needs a serial number in every record.

A bad last record is left out, and [counts as a loss](bugs/vouch-for-a-damaged-last-record.md) unless it has a gap of zeros, as a torn one does. One with a good record after it is damage. If a "torn" record had in fact been synced, the sync marker or the rejoin covers it, as for any old disk.

## Looking up new ids

Each proposal is looked up among all settled payments. In the first profile that was half the cost of applying an entry, partly because Pebble charges its memtables to its cache, and
ours was too small to keep the Bloom filters. A high-water mark of keys was the obvious fix, and one terminal with a key of all ones would have defeated it. Instead memory keeps fingerprints for each
256 ms range of keys near the present, filled from the disk on first use. It is only a cache. Keys that are not UUIDv7 still work, at the old price; our own load generator's were not, at first.

Retries, polls and late votes do match, and in [an overload](overload-costs.md) reading them from Pebble took 3% to 6% of a leader. So each range now keeps its records too, up to half a megabyte.

## Not writing accounts

With a row for each account, compaction was 21% of a server's processor time, and flushing and inserting 10% more: payers are uniform over a million accounts, so every flush overlaps them all.
But a posting already holds the new balance. Accounts now go to disk 64 to a row, one row for every 64 postings in turn, and a restart adds the postings since (`da0b697`).
The price is that a start reads as many postings as the shard has accounts.

## Memory is the rest

After that the profile was flat, and most of it was cache misses. `BenchmarkPayment` in `internal/shard` is one replica's work for a payment, without the disk:

| Each in turn with the one before | Before | After |
|---|---|---|
| Touch an entry's accounts together before applying it, so the misses overlap; fewer allocations | 16.3, 15.8 µs | 11.1, 10.1 µs |
| Huge pages under the heap | 11.2, 10.4, 13.8 µs | 8.3, 9.2, 9.4 µs |

**Wrong guesses.** That Pebble's writes would be cheap because they are unsynced and in the background: on a full machine, background is not free. And that checkpoints should be frequent to keep them short:
at five a second, more than half the rows were open payments that the next one deleted.
