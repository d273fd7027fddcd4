# A repeat of a payroll that was cut short listed a paid line as aborted

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the commands.

**How it showed.** A third run was interrupted before it reached the round that had paid the line.

**Cause.** Each line kept its result from the last round that the run had reached.

**Fix.** A line is `unknown`, with its newest id, unless it has committed or its result is from the last round that may have sent it.

**Test.** `TestARepeatThatIsCutShortCallsNoPaidLineAborted` in `internal/ops/payroll`.

**Cost.** None.
