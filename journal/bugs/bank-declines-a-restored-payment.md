# After a restore, the example bank declined a confirmed payment

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** Another of the shop's tills sent the lost payment again. The bank said no, so its id was `lost` for good.

**Cause.** An order was claimed by a digest, which covers the terminal that proposes.

**Fix.** It is claimed by the id. If that commits with another digest, the bank reads the terms to see whether they are the order's.

**Test.** `TestABanksRecordsAgreeWithARestoredCluster` in `examples`.

**Cost.** The examples' claims have a new form.
