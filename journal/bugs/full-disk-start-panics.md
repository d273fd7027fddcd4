# A server that started on a full disk could panic

**Kind:** other (crash). **State:** fixed. **Found by:** a tester of power cuts and full disks.

**How it showed.** In 1 of 41 rounds, the first start after a disk had filled ended with "integer divide by zero" inside Pebble, and did not say that the disk was full. Nothing was lost.

**Cause.** Pebble may start a compaction while it opens, before it has written its options. If that write fails, it frees its file cache without waiting, and the compaction then uses it.

**Fix.** `compactionGate` lets no compaction start until the database has opened.

**Test.** `TestAStartThatFailsLeavesNoCompactionRunning`, which gave the same panic without the fix. `TestACompactionThatIsDueRunsAfterAStart` shows that the gate opens.

**Tried and dropped.** A file cache of our own was considered and not built: the compaction would still run, on a database whose other parts had been freed.

**Cost.** The gate wraps a scheduler that Pebble exports for its tests, so an upgrade of Pebble may mean writing our own.
