# `up` could not restore a backup whose first operator was revoked

**Kind:** hang (minor). **State:** fixed. **Found by:** a tester of the fix for [up-stuck-once-first-operator-is-revoked](up-stuck-once-first-operator-is-revoked.md).

**How it showed.** A rehearsal of such a backup waited, and then blamed a server. So did a restore without the old folder.

**Cause.** `up` chose its operator before any list on the machine had the backup's revocations.

**Fix.** It chooses again once a restored server has listed them.

**Test.** `TestABackupIsRestoredLocallyAlthoughItHasTheFirstOperatorRevoked`.

**Tried and dropped.** Nothing.

**Cost.** Without the old folder, the number that it takes may be a real operator's.
