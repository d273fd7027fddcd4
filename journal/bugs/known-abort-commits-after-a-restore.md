# An id that surviving disks had as cancelled committed after a restore

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The payer had paid under a new id, and the first request arrived late.

**Cause.** The new cluster was told nothing of what followed its point, but for revocations.

**Fix.** [The activation repeats the recorded answers](../recorded-answers.md).

**Test.** `TestARecordedAbortBinds` and `TestTheAnswersInTheLogsBindARestoreToAnEarlierTime`.

**Cost.** An activation reads `later.jsonl` twice.
