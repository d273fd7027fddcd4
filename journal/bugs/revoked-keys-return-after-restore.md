# A restore let revoked keys back in

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A till and an operator were revoked after the backup. In the restored cluster the till emptied an account, and the operator made money and revoked the true operator.

**Cause.** Revocations lived only in the shards' logs, and doors were open before anyone could repeat them.

**Fix.** Each server keeps `revoked.txt` in its data folder, and `tollgate revoke` adds to one in the cluster's folder. `init --restore` gathers those that it can reach, and `activate --revoked` takes the rest. Activation revokes them all on every shard, under the folder's warrant, before any shard serves. Doors keep out the credentials of earlier clusters until an activation has had a list that is known, or said, to be whole.

When the same servers are restored again, those whom their own folder enrolled come in at the first activation. So a revocation of one of them that was not made through the folder needs its list then.

**Test.** `TestKeysThatWereRevokedAfterTheBackupStayShutOut`, `TestEarlierTerminalsAreKeptOutUntilTheRevocationsAreRepeated` and `TestAListOfTheRevokedKeepsAllButALineThatWasCutShort`.

**Cost.** One more step in a restore, and one more sync on each server for each entry that revokes. Freezes, suspensions and confinements must still be repeated by hand.
