# After a restore, the example bank signed a payment that it had recorded as aborted

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** The restore lost the abort, and the shop sent the payment again. The customer paid, and the bank's record still said aborted.

**Cause.** `prepare` did not look at outcomes, and `finish` ignored one that was there already.

**Fix.** Both examples say no once an abort is recorded. An outcome that differs from the record is logged as an error, and stays in doubt.

**Test.** `TestABanksRecordsAgreeWithARestoredCluster` in `examples`.

**Cost.** None.
