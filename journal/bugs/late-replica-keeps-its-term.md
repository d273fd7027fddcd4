# A late replica that heard no entries still passed for an accepted loss

**Kind:** wrong answer (P21, P47, P72). **State:** fixed. **Found by:** a tester of the fix for [late-restored-replica-passes-for-a-loss](late-restored-replica-passes-for-a-loss.md), by reading.

**How it showed.** In the simulator, with three replicas and with five. One was restored an hour after the others, and was vouched for before any log had an entry. It was away while the others first served.
When it came back the term leapt, and the shard began a life as if a loss had been accepted. A restored shard is open to that from its activation on, and a rehearsal from its first leader.

**Cause.** Replicas could share a life and keep terms an hour apart, in three ways. A disk counted as late only once another had entries. A vouch took the life of a later disk, but not its term. So did a replica that moved to a later life.

**The first release's fix.** A disk takes its term with its life.

**What that left.** The first of the three ways.

**Tried and dropped.** Counting a disk as late if it was restored after a life that another has joined was named, unless most disks were. That [lost data](second-restore-misses-its-leap.md), and was undone:
while some replica is silent, a late disk looks just like one of a second restore, whose terms must leap.
Refusing the vouch would leave the same open to a replica that rejoins.

**Cost.** One more sync when a replica moves to a later life. No format changes.

**The full fix.** [A restore takes no term from the clock](../lives.md), and the term of a disk that has no life counts for nothing, even if the first release wrote it. No life begins without the late replica.

**Test.** `TestAReplicaThatIsRestoredLateTakesTheOthersLifeAndTerm`.
