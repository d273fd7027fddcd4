# A delegate's raise cannot pay an owner's fee that equals the one already paid

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the fixes for holds.

**How it showed.** A delegate held 100.00 with the owner's fee of 1%, captured a part, and added 100.00. The raise owed 1.00, and was refused as `bad_amount`.

**Cause.** A raise may not repeat a credit that a capture has paid, unless it [owes that much](fee-bars-a-raise-after-a-capture.md). `owes` looked only at what is required of the proposer and the signer.

**Fix.** It looks at the owner too. The account's shard names it when it prepares a delegate's hold, and the hold keeps it.

**Test.** `TestADelegatesRaisePaysAnEqualFeeOnlyIfTheOwnerOwesIt`, and its script.

**Cost.** One more byte in the row of a hold or a draw. A hold from version 2 [may not know its owner](older-hold-cannot-be-raised-after-a-capture.md).
