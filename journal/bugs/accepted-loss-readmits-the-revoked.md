# After an accepted loss, a revoked till paid again

**Kind:** security (P86, P88, P107). **State:** partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md). **Found by:** a tester of the operator's tools.

**How it showed.** A till was revoked while one replica was down. The other two lost their disks, and the loss was accepted. The till committed five of six payments, though the other shard knew of the revocation, and `status` and `audit` found all well.

**Cause.** Nothing gave the shard again what every shard keeps a copy of: revocations, confinements and suspensions, inviters, and budgets.

**A first fix, since removed.** From the leader that [follows an accepted loss](accepted-loss-forks-feed-and-export.md), the shard serves nobody until it has asked the others for those, and logged whatever is later than its own. One shard that lacks nothing is enough, since a change has succeeded only if all have it. If all the others have lost data too, it takes what each has. This does not use the links, which may have stopped. `tollgate vouch --accept-loss` also [repeats the revocations in the cluster's folder](every-shard-accepts-a-loss.md).

**What that left.** If every shard has lost them, or there is only one, nothing else has the rest, and a revoked till is served until the command has repeated its revocation. A confinement whose lifting the other shards have since forgotten stays in force. A forgotten close of a period, or activation after a restore, [needs a restore](accepted-loss-needs-a-restore.md). From reading the code: a shard that forgets a later activation may give a token again, as the runbook says.

**Tried and dropped.** On paper: leaving it all to the command, or to the audit. The shard would serve the revoked meanwhile, and the folder knows no confinements.

**Fix.** No shard accepts a loss any more. [A salvage](../salvage.md) takes all shards back together, as a new cluster. It repeats every revocation that any disk knows, lists the suspensions that only some shards have, and keeps the terminals out until an operator has repeated what was lost.

**Test.** `TestASalvageReadmitsNobodyWhoWasRevokedOrSuspended`.

**Cost.** The whole cluster stops for a recovery, and healthy shards may go back too.
