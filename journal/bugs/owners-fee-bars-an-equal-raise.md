# A delegate's raise cannot pay an owner's fee that equals the one already paid

**Kind:** other promise. **State:** open. **Found by:** a tester of the fixes for holds.

**How it showed.** A delegate held 100.00 with the owner's fee of 1%, captured a part, and added 100.00. The raise owed 1.00, and was refused as `bad_amount`.

**Cause.** A raise may not repeat a credit that a capture has paid, unless it [owes that much](fee-bars-a-raise-after-a-capture.md). `owes` looks only at what is required of the proposer and the signer.

**Fix.** None yet. `owes` needs the account's owner too.

**Test.** Its script, which is an expected failure.
