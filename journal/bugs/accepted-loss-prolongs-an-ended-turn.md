# A lease that an accepted loss had ended was prolonged

**Kind:** wrong answer (P10 to P12). **State:** fixed. **Found by:** a tester of the fix for [lease-granted-twice-across-a-loss](lease-granted-twice-across-a-loss.md).

**How it showed.** The surviving disk had a waiter's turn that was not yet accepted. The loss was accepted while half of the servers were down. That waiter then got token 2, while a holder that only the lost disks had known was certain of token 3.

**Cause.** Two fixes met. One ends leases at a loss by making them due. [The other](turn-runs-out-during-a-pause.md) lets an entry prolong an unaccepted lease that has just fallen due.

**Fix.** A lease that a loss ends no longer counts as unaccepted.

**Test.** `TestATurnThatAnAcceptedLossEndsIsNotProlonged` in `internal/shard`.

**Cost.** None.
