# Without a backup, disks whose links disagree cannot be salvaged

**Kind:** lost data. **State:** open. **Found by:** a tester of the restores, on real processes.

**How it showed.** A shard lost two disks, and its third was a few payments behind. The other shard ran on for a minute. With no backup, `recover` said that nothing goes back far enough.

**Cause.** A disk's log can be applied only to its flushed rows, and a replica flushes every 15 to 30 s. So a healthy shard soon cannot go back.

**Fix.** None yet. While a link is stalled, each replica would have to keep a copy of its rows from before that, and all its log since.

**Test.** `TestDisksWhoseLinksDisagreeNeedNoBackup`, which is expected to fail.

**Tried and dropped.** On paper: applying a disk's log to an empty shard. Only a cluster that is minutes old still has its first entry.
