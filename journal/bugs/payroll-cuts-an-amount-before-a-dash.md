# The line `2,1,250.00 - January` paid 1.00

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes to payrolls.

**How it showed.** With `--unit major`, so did an amount before `/ month` or `[net]`.

**Cause.** [The fix before](payroll-cuts-a-whole-amount-before-words.md) again listed what may follow the number, and left out most punctuation.

**Fix.** Anything may follow it, unless that makes a date or a code of it.

**Test.** `TestAnAmountIsNotCutBeforeItsCurrency`.

**Cost.** None.
