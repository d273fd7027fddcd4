# Without a backup, disks whose links disagree cannot be salvaged

**Kind:** lost data. **State:** partly fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A shard lost two disks, and its third was a few payments behind. The other shard ran on for a minute. With no backup, `recover` said that nothing goes back far enough.

**Cause.** A disk's log can be applied only to its flushed rows, and a replica flushes every 15 to 30 s. So a healthy shard soon cannot go back.

**Fix.** Every 30 s each replica makes a *fallback*: hard links to its flushed rows, and later to the log that followed. It keeps the last three, and those from when any replica of the cluster was last up to date, for as long as that one stays behind.
A salvage opens them if the disks and the backup alone would take the cluster further back than its shortest log. An idle shard's log ends early, so it counts as whole for as long as it was seen to keep up, and the links check that.

**Test.** `TestDisksWhoseLinksDisagreeNeedNoBackup`, and `TestTheTimeAtWhichAReplicaFellBehindIsKeptUntilItHasCaughtUp`.

**What is left.** Each shard needs one survivor that has a fallback from when the earliest survivor stopped. A disk lacks it if it was down or of an earlier release then, has since been replaced or short of room, or has had to keep more than twelve. Before version 3 it also goes while that survivor is catching up, and [a very busy shard](busy-disks-still-cannot-be-salvaged.md) may not keep its log. `TestADiskThatIsNewerThanAnothersEndNeedsNoBackup` is expected to fail. A snapshot would have to bring fallbacks along.

**Tried and dropped.** On paper: applying a disk's log to an empty shard, since only a cluster that is minutes old has its first entry. Keeping rows only while a link is stalled, since the replica that survives may have stopped long before that.

**Cost.** About ten syncs by each replica every 30 s, off the log's goroutine. Room for what a minute overwrites, and during a long outage for about one more copy of the live state. From version 3, a spare bit of each machine's report says that a replica is behind. The effect on speed was not measured.
