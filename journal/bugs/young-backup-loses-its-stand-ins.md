# Newer cuts took a young backup's from the replicas that it had yet to read

**Kind:** other. **State:** fixed. **Found by:** a tester of the fix for [newer-cuts-evict-a-backup](newer-cuts-evict-a-backup.md).

**How it showed.** Three cuts were taken and released in a backup's first second, and the replica that it was reading was killed. It failed, since no other held its cut. The earlier backup was kept.

**Cause.** A backup first reads the other replicas after 2 s. Until then its cut was the oldest that was not being read.

**Fix.** A cut that was released goes first. A replica remembers a release that comes before its cut.

**Test.** `TestCutsThatWereReleasedGoBeforeOneThatHasYetToBeRead`.

**Tried and dropped.** The first half alone. A second tester found that the case still failed in six runs of seven, since followers had ignored the releases.

**Cost.** None.
