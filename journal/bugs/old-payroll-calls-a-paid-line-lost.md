# After a restore, an older record's paid line was listed as lost

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [restored-payroll-pays-a-line-twice](restored-payroll-pays-a-line-twice.md).

**How it showed.** The member had sent its confirmed payments again by hand. The command still listed one as lost, under the id that had aborted.

**Cause.** A line that was lost in one round was never asked about in the next.

**Fix.** Its later ids are asked about and not sent, and a commit wins. Until then no id is named.

**Test.** `TestTheSecondReleasesRecordGoesOn` in `internal/ops/payroll`.

**Cost.** None.
