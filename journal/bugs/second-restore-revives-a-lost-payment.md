# After a second restore, a lost payment and its replacement could both be made

**Kind:** wrong answer, which pays twice. **State:** fixed. **Found by:** a tester of restores, from reading.

**How it showed.** A payment committed, and a restore lost it for good, so its payer used a new id. A second restore went back to the first cluster's point, and listed both as committed. Repeating the list paid twice.

**Cause.** The list's reader let any commit overrule an abort, as it should across a fork, and took `lost` for such an abort. And an id that was lost by never being sent again has no record, so nothing listed it.

**Fix.** `lost` overrules an earlier commit, and binds. If a cluster that is passed over had passed its gap, each listed payment that no later cluster has gets a line as `lost`.

**What is left.** Nothing but a memo ties the two ids together. So if the second point has the first id's commit, its payer must not repeat the second. So too if the cluster in between cannot be wholly read, which `losses.txt` says.

**Test.** `TestAnIDThatWasLostAfterItsCommitStaysLost` and `TestASecondRestoreLetsNoPaymentCommitThatTheFirstLostForGood`.

**Cost.** Such a payment needs a new id, even if its payer had not yet used one. That was so before the second restore too.
