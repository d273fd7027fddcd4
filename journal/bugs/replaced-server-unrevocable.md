# After a restore, a lost server's key could not be revoked

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** `authority revoke-server 1` succeeded in the new folder, and the old server 1's key still signed receipts that passed.

**Cause.** The command listed only the URI with the present cluster's id.

**Fix.** The cluster file keeps the ids of the clusters before it. `revoke-server` revokes the number in them all, or with `--cluster-id` in one, which leaves the others' receipts good. `init --restore` says when it is needed.

**Test.** `TestAReplacedClustersServerCanBeRevoked` and `TestAReplacedServerCanBeRevokedAlone`.

**Cost.** A field in the cluster file, and a flag.
