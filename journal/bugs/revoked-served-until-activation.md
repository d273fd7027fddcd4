# Servers that were restored again served the revoked until their activation

**Kind:** security. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A till and an operator were enrolled in a restored cluster's folder, and revoked through it. The servers were emptied and restored again. Until `activate`, the till read its member's payments, and the operator listed open payments and drained a server.

**Cause.** A restored cluster keeps out those whom earlier folders enrolled, and trusts its own. It hears of the folder's revocations only from `activate`.

**Fix.** The folder copies its list into every bundle, and a server bars those terminals from its start. A revocation that did not go through the folder is read from [the register](revocation-lost-with-its-disks.md).

**Test.** `TestARevocationHoldsWhileTheSameServersAreRestoredAgain`.

**Tried and dropped.** On paper, serving nobody without a warrant until the activation. Then no operator could see whether the shards are up, and no member could check the restore.

**Cost.** `revoke --cluster` writes a file in each bundle. The bundles must be copied again before the servers are restored again.
