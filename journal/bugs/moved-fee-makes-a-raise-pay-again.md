# After a fee had moved, a raise owed again what a capture had paid

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the fixes for holds.

**How it showed.** A capture paid the fee, which then moved to another account. A raise that added nothing aborted as `requirement_unmet`.

**Cause.** Only credits to the present account counted.

**Fix.** If the captures paid that account nothing, what they paid a former one counts.

**Test.** `TestARaiseDoesNotPayAgainAFeeThatHasMoved`.

**Cost.** None.
