# The example merchant overlooked an order of a later period that a restore had lost

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A restore lost periods 1 and 2. After period 1 had been settled again, `merchant -reconcile 1` said that it agreed, while a lost order stood in its table as paid and settled in period 2.

**Cause.** [The earlier fix](merchant-agrees-with-a-lost-period.md) looked only at the orders of the period itself. A period with a restore in it takes the place of all later ones too.

**Fix.** For such a period, it asks about every order that is marked with a later one.

**Test.** `TestMerchantReportsAnOrderOfALaterPeriodThatARestoreLost` in `examples`.

**Cost.** One read for each such order.
