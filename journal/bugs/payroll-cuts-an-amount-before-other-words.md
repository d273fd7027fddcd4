# The line `2,1,250.00 USD net` paid 1.00

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes to payrolls.

**How it showed.** With `--unit major`, the rest became the reference.

**Cause.** [The first fix](payroll-cuts-an-amount-before-a-word.md) dropped the words after the number only if all named a currency.

**Fix.** A cell that begins with three digits and two decimals may be the end of an amount, whatever words follow.

**Test.** `TestAnAmountIsNotCutBeforeItsCurrency`.

**Cost.** None.
