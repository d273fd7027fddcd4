# The merchant kept the takings of an attempt that was refused

**Kind:** wrong answer (P383). **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** An order was refused at 9.00, and then paid at 3.00. Reconciling said that no order was for that payment.

**Cause.** The takings were stored only with the id, at the first attempt.

**Fix.** They are stored again with the outcome. A till that never heard that is run again, as it is told to be.

**Test.** `TestMerchantReconcilesItsOrdersWithASettlement` in `examples`.

**Cost.** None.
