# While one shard had missed the move of a fee, neither account would do

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the fix for [missed requirements](anchor-dodges-a-missed-requirement.md), which had made it.

**How it showed.** A payment that was anchored on that shard aborted with either fee, and named the other.

**Cause.** Its coordinator wanted the old account, and its payer's shard the new one.

**Fix.** The newer requirement's amounts hold, and are paid to the accounts that the coordinator knows.

**Test.** `TestACoordinatorThatMissedTheMoveOfAFeeTakesTheNewAmountForTheOldAccount`.

**Cost.** None.
