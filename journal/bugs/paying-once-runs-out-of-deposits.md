# A till whose orders all committed ran out of deposits

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** After some hundreds of payments with `once_within_ms`, all committed, a till was refused as `quota`.

**Cause.** An order's or a refund's deposit was 128 bytes more than the sum that its commit was rewarded for.

**Fix.** One function gives the deposit and the reward.

**Test.** `TestATillWhoseOrdersAllCommitNeverLacksADeposit`.

**Cost.** The rows of orders and refunds that commit are now bounded by a member's rate of payments, as its postings are, and not by its budget for kept bytes.
