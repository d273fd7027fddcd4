# After an accepted loss, a closed account got money

**Kind:** wrong answer (P78, P79, P107). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** An account that was closing was reopened, and another shard opened a payment to it. An accepted loss forgot the reopening. The account was emptied, and read as closed. Then the payment's voter said yes, and the account had 5 and was not closed.

**Cause.** The other shard had learnt that the account took credits, so its payment needed no prepare. A reopening sends no link message, so no link showed the loss, and the account's shard thought that every other had answered its closing.

**Fix.** A shard that accepts a loss sends `Closing` again for each account that is closing and not closed. None becomes closed until every shard has answered. One that is closed already cannot have been reopened. A closing that was in force stays so meanwhile: prepares are refused, and reads do not wait. A credit that had committed in the lost time still arrives, before the answer.

**Test.** TestAClosedAccountGetsNoMoneyAfterALossForgotItsReopening (removed with `--accept-loss`) and TestAClosingStaysInForceWhileItIsRepeatedAfterALoss (removed with `--accept-loss`).

**Tried and dropped.** On paper: beginning the closing again as a new one. Until the answers came, an account that was never reopened would take credits, and could not be read. With a stopped link that would last until a restore.

**Cost.** A rule changed, and an account has one more mark, in a byte that it had. An accepted loss passes over every account. If a link has stopped, accounts that were closing [do not become closed until a restore](accepted-loss-needs-a-restore.md). And if the shard has such an account, a link whose messages it lost no longer starts again by its sending the very same ones, since `Closing` comes first.
