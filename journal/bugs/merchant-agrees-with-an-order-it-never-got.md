# The merchant's reconciliation agreed, though an order's money had gone elsewhere

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A till had a wrong `-shop`. Its order was marked as paid, and every period agreed.

**Cause.** A paid order that was in no period was excused if its payment had committed.

**Fix.** Its takings must also have gone to an account of the shop's. The example now refuses stray arguments too, since `-order table 2` was the order `table`.

**Test.** `TestMerchantReconcilesItsOrdersWithASettlement` in `examples`.

**Cost.** One more read for each order that is in no period yet.
