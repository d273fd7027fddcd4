# A payroll reported references that it had not paid with

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A payroll was underfunded. It was given a column `Payment reference` and run again. It paid with no references, and `--json` showed them.

**Cause.** [A payroll that has begun](begun-payroll-is-refused-after-the-upgrade.md) goes on with the lines that the third release would read, if its record has their hash. That was done for one that had not begun too, and the report used the file's lines.

**Fix.** Until it has begun, the changed file is refused as another order. The report has the lines that were sent.

**Test.** `TestAColumnThatIsAddedIsDroppedOnlyFromAPayrollThatHasBegun`. The report has no test but its finder's script.

**Cost.** A payroll that the third release failed to reserve, and that is now read differently, needs another name.
