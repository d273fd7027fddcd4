# Using the archive, and refusing payments before a disk is full

**The problem.** At peak a shard seals 50 GB a day, so replicas must drop old segments. From then on the archive has the only copies, and it is somebody else's
system, which can be down, slow, full or wrong. [The model](../spec/archive.pml) gave the rule for dropping. This entry is about what it left open.

**Which places?** The rule needs two. Logging as soon as any two of three have a copy would ride out one's outage, but then no place is sure to be whole, and an
export or a move would have to merge them. So every segment goes to every place, and one that is down holds up dropping. That costs only disk. A single
place that is not declared replicated is refused in the cluster file, which saves a second state, "uploaded but not to be dropped".

**Reading back is not enough.** It shows that the place has the leader's bytes, and not that those were right. A file that had rotted would be archived faithfully,
and the two sound ones dropped. So the leader verifies its rows first, unless [another replica wrote the same bytes](sealing-costs.md). Nor does the leader's reading show that a follower can read: a folder may be
mounted on one machine alone. Nor does it show that the copy is still there a month later. At first each replica only opened one copy's trailer before it dropped its own, which [lost segments](bugs/drop-last-sound-copy.md).
Now it reads enough copies whole. And reading back does not show that the place is the right one: [a bare mount point](bugs/unmounted-archive-taken-for-the-real-one.md) passes.

**Reading.** Fetching a whole segment for one old payment would move over 100 MB, and fill the disk that dropping had freed. Ranged reads need a handful of requests.
Nothing is cached between calls, so there is no lock to hold while the archive is slow. On a busy machine, three runs of `go test ./internal/server -bench OldStatus -benchtime 3000x`
gave a p99 of 7.8, 3.5 and 4.0 ms from a folder, against a target of 100. Those segments are small and in the page cache.

Recent statements and feeds have four workers. A read that finds its segment dropped leaves them, and starts again among others: 32 for a bucket, where they mostly wait, and 2 for a folder, where they compute.
If a copy fails half way, the whole answer is made again from another. Going on from the middle would save a few requests, but each kind of read would have to
undo its own half-made result, and a slip there is a wrong answer.

A deadline alone would not do. A statement follows its postings one at a time, with several requests for each, so at 60 ms a request a page of 200 could never
finish. So a page ends after half a second with what it has.

**Names.** An export must work with nothing but the archive, and after a restore two clusters have different segments with the same number. A manifest
would need replacing, and a deposed leader could replace it. So each name has the start of its segment's chain hash, and of the one before. An export follows those links back.

**Whose disk counts?** The leader's alone would let both followers fill up and stop. Any replica's would let one small disk stop a shard. A full replica stops, so
it is as good as down, and the question is whether a majority remains without it.

**Who is told?** Logging "nearly full" and sending it down the links would be exact, but needs a message, a row and a rule in `Apply`, and each refusal would
then be logged on a disk that is short of room. Every server already sends every other a packet four times a second, so one bit in the header tells all leaders, and they refuse before
logging. No promise rests on the bit: if it is late, a few more payments go into the reserve.

**Mending.** Any replica may replace a bad copy, since the leader may not be the one that has a sound file. It uploads under a fresh name, another replica opens that, and the leader logs a new *edition* of the segment's copies.
Writing over the bad object would need no entry, but a store may forbid it, and a damaged upload could replace one that another replica had just mended and relied on.

**Left open.** The scrub is slow, so that it costs little. A place that has lost everything cannot be told from one that is not mounted, so an operator must rename or refill it.
