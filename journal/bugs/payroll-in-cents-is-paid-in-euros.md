# A payroll that was titled "in cents" was paid in whole euros

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes to payrolls.

**How it showed.** With `--unit major`. So were titles with `kEUR` and `in 1000 EUR`.

**Cause.** A title was searched only for "thousands", "millions" and `'000`.

**Fix.** It is searched for those too. "In cents" and "in pence" pass only if the amounts are read in the minor unit.

**Test.** `TestATitleThatScalesTheAmountsIsRefused`.

**Cost.** None.
