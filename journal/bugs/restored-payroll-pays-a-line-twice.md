# After a restore, a payroll paid a line under the id that had aborted

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the restores.

**How it showed.** A line aborted in one run and was paid by the next. After a restore the command committed the first id, so the confirmed one could pay the line again.

**Cause.** That of [payroll-paid-twice-after-a-restore](payroll-paid-twice-after-a-restore.md).

**Fix.** The same. A line that is `lost` is now reported, and enters no later round, while the other lines go on and the reservation is freed. It used to stop the run for good.

**Test.** `TestAfterARestoreALineIsPaidUnderTheIDThatWasConfirmed` and `TestTheSecondReleasesRecordGoesOn` in `internal/ops/payroll`.

**Cost.** The second release's records do not say which round had which line. If a restore loses such a payroll of several rounds, its lines are `lost`, and must be sent again by hand.
