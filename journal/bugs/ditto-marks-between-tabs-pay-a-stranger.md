# Between tabs, two ditto marks shifted a row's columns

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [stray-quote-swallows-payroll-lines](stray-quote-swallows-payroll-lines.md).

**How it showed.** 5.50 was paid to account 20, in place of 20.00 to account 9.

**Cause.** The cell that they make is one tab, which was trimmed before it was judged.

**Fix.** It is judged as written.

**Test.** `TestNoRowIsLeftOutInSilence` in `internal/ops/accountfile`.

**Cost.** None.
