# The line `100,1,250.00 euros` paid 1.00

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** The rest became its reference. With `EUR` or `€` the line was refused. With `USD` it was paid too.

**Cause.** The check for an amount that a comma has cut took only the payer's code and signs off the next cell.

**Fix.** It takes off whatever names a currency, [as titles are read](payroll-pays-roubles-as-euros.md).

**Test.** `TestAnAmountIsNotCutBeforeItsCurrency`.

**Cost.** None.
