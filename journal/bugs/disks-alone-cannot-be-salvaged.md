# Without a backup, disks whose links disagree cannot be salvaged

**Kind:** lost data. **State:** partly fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A shard lost two disks, and its third was a few payments behind. The other shard ran on for a minute. With no backup, `recover` said that nothing goes back far enough.

**Cause.** A disk's log can be applied only to its flushed rows, and a replica flushes every 15 to 30 s. So a healthy shard soon cannot go back.

**Fix.** Every 30 s each replica makes a *fallback*: hard links to its flushed rows, and later to the log that followed. It keeps the last three, and those from when any replica of the cluster was last up to date, for as long as that one stays behind.
A salvage opens them if the disks and the backup alone would take the cluster further back than its shortest log. An idle shard's log ends early, so it counts as whole for as long as it was seen to keep up, and the links check that.
If there is still no cut, it fails, and lists every payment in the rows and logs that it read.

**Second fix.** That left four kinds of disk without the time that another shard's survivor needs.

| The disk | Now |
|---|---|
| Was down, and caught up from the log | Its first fallback after the start has those entries. That is held until every replica that may have fallen behind meanwhile keeps up |
| Is new, or was sent a snapshot | From version 4 it copies the fallbacks that its shard keeps for the replicas that are behind, the leader's first. It is "catching up" until then, so disks can be replaced in turn |
| Was short of room, and is no longer | The same |
| [Logs more than is held](busy-disks-still-cannot-be-salvaged.md) | Its entries are linked as they come |

A cluster with a place of backups copies nothing. The place has that time, and the copy would slow the commonest repair, in which all of a dead machine's replicas are behind.

**Tests.** `TestDisksWhoseLinksDisagreeNeedNoBackup`, `TestDisksThatGiveNoCutAreStillListed` and `TestADiskThatIsNewerThanAnothersEndNeedsNoBackup` on real processes. `TestTheTimeAtWhichAReplicaFellBehindIsKeptUntilItHasCaughtUp`.
`TestEveryDiskReachesTheTimeAtWhichAnotherShardsReplicaStopped` draws outages, replacements, restarts and lost packets. `TestAShardThatWasShortOfRoomReachesTheTimeAtWhichAnothersReplicaStopped` is expected to fail.

**What is left.** A salvage gives no cut if some shard's every survivor

- was still being refilled, which includes the time until the other replicas on its own machine have caught up;
- or had no room. That means a nearly full disk, more than twelve fallbacks, or an eighth of `log_megabytes` logged within a second;
- or lost that time before version 4, or in a cluster whose place of backups has been lost too. The last is the choice above.

**Why no system avoids the first two.** Assume no backup, that copying takes time, that a disk's room is bounded, and that a shard must serve while another shard's replica is down.
That replica may turn out to be all that is left of its shard, and a cut then needs every other shard as it was when that one stopped. A shard that goes on overwrites that state, so it needs room for one more for each such replica.
Where it has none it must stop or forget. And a new disk has nothing until it has been sent it. The bounds themselves are our choice.

**Tried and dropped.** On paper: applying a disk's log to an empty shard, since only a cluster that is minutes old has its first entry. Keeping rows only while a link is stalled, since the replica that survives may have stopped long before that.
Built: noting for each replica one time since which it has been awaited. Two starts in a row need two, which the random test showed in 2 seeds of 6.

**Cost.** About ten syncs by each replica every 30 s, off the log's goroutine. Room for what a minute overwrites, and during a long outage for about one more copy of the live state. From version 3, a spare bit of each machine's report says that a replica is behind.
With no place of backups, a replica that is refilled during another shard's outage copies up to three fallbacks for each such outage, each file once. The effect on speed was not measured.
