# An operator who was kept out after a restore could take profiles

**Kind:** security. **State:** fixed. **Found by:** a tester of the fix for revoked-keys-return-after-restore.

**How it showed.** A restored cluster's door kept out an operator who may have been revoked. Its monitor port gave that operator a profile.

**Cause.** The port asked only whether the operator was known to be revoked.

**Fix.** It also asks what the door asks.

**Test.** `TestAnOperatorWhoIsKeptOutGetsNoProfile`.

**Cost.** A restored cluster's server with an empty disk gives profiles only to the new folder's operators, until it has caught up.
