# The example merchant agreed with a period that had lost one of its orders

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** Two orders were reconciled in period 1, and a restore lost the second. `merchant -reconcile 1` then said that the period agreed, while its table had both as settled.

**Cause.** It went from postings to orders, and asked only about orders that were in no period yet. For one of those, the answer `lost` ended the run as an error.

**Fix.** It reports each order of the period that no posting matched, and a `lost` order as unpaid.

**Test.** `TestMerchantReconcilesItsOrdersWithASettlement`.

**Cost.** One more query.
