# Runs of two releases did not keep each other out

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [payroll-saved-again-is-paid-twice](payroll-saved-again-is-paid-twice.md).

**How it showed.** The second release's run stalled, the new command paid the file, and the first went on. 100.00 took 200.00.

**Cause.** One locked only the file, and the other only its record.

**Fix.** Both are locked.

**Test.** `TestAPayrollOfTheSecondReleaseIsNeitherJoinedNorRefused` in `cmd/tollgate`.

**Cost.** None.
