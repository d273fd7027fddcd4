# When every shard accepted a loss, a period was settled twice and a revoked till paid

**Kind:** wrong answer and security (P69, P71, P86, P88). **State:** fixed, but for what [a loss on every shard](accepted-loss-readmits-the-revoked.md) still forgets. **Found by:** a tester of the operator's tools.

**How it showed.** One site was down while a till was revoked and period 1 was settled. The other two sites were lost, and each shard accepted that. The till paid again, though the cluster's folder listed it. Period 1 was settled again with 300 in place of 100, and no mark. No link stopped, and `status` and `audit` found all well.

**Cause.** Both cases had been left to the other shards: one tells the revocations, and a link shows a forgotten close. But each shard has a replica in each site, so all forget the same things.

**Fix.** A shard that accepts a loss marks its open period as `restored`. The rule for a restore is right here too: add up all periods, and take away what you have paid. `tollgate vouch --accept-loss` repeats the folder's revocations whatever the number of shards. While another shard has no leader it says that it has not, so the command for the last shard does it.

**What is left.** Confinements, and revocations until that command has run. The known issue now says so for any number of shards.

**Test.** TestAPeriodThatAnAcceptedLossOpensAgainIsMarked (removed with `--accept-loss`) and TestAcceptingTheLastShardsLossRepeatsTheFoldersRevocations (removed with `--accept-loss`).

**Tried and dropped.** On paper: failing the command while another shard has no leader. A script that accepts each shard's loss in turn would stop at the first.

**Cost.** A rule changed. A period is marked even if the loss took none, and the rule then gives its own figures. Each revocation in the folder is one more act. If the folder has any, the command waits up to 3 s for the other shards' leaders. Its JSON has one more field.
