# An account took new credits after its closing was confirmed

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** With two shards cut off from each other for 0.7 s, `CloseAccount` succeeded, and a payment that was made afterwards credited the account.

**Cause.** The answer went out when the account's own shard had logged the change. Other shards credit without a prepare until `Closing` reaches them.

**Fix.** The leader holds the answer to any `SetControls` that leaves an account closing until no `Cleared` is awaited, as it holds "committed" until every shard has the decision. If the door's time runs out first, the fate is unknown, and the client repeats the call. The count is replicated, so a new leader does the same.

**Test.** `TestNoCreditIsProposedAndCommittedAfterAClosingWasConfirmed` in `client`, and `TestAClosingIsConfirmedOnlyWhenEveryShardHasHeard` in `internal/node/leader`.

**Cost.** A closing takes two more log rounds, and is not confirmed while a shard is down. Nor is a freeze of that account meanwhile, though it takes effect. No format changed.
