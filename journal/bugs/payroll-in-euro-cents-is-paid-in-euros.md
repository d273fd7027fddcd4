# A payroll titled "in euro cents" was paid in euros

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** With `--unit major`, so were "(cents)", "in minor units" and "in thousand EUR".

**Cause.** [The check](payroll-in-cents-is-paid-in-euros.md) knew only the phrases "in cents", "in pence" and "thousands".

**Fix.** It looks for the words, wherever they stand.

**Test.** `TestATitleThatScalesTheAmountsIsRefused`.

**Cost.** None.
