# A payroll that the third release had begun was refused by the fourth

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** The third release paid half of a file. The same command of the fourth refused it, for a reference such as `17` after the amount `500`, a `Ref` column in Latin-1, columns `From` and `Payer`, or `EUR` as a reference.

**Cause.** Only some of the new checks were waived for a payroll that had begun. The others were part of reading the file.

**Fix.** The hash in the record shows which lines a payroll began with, so no check of the file adds anything. `ReadAsEarlier` reads only the headings that the third release knew, and judges nothing. Its lines are paid only if the hash is theirs. Of 92,248 generated files that the third release accepted, it read all alike. A heading over the amounts that is now refused, such as `Amount (%)`, must still be mended, which leaves the hash as it was.

**Test.** `TestWhatTheThirdReleaseBeganIsReadAsItWasThen`.

**Cost.** A file that has a record is read twice.
