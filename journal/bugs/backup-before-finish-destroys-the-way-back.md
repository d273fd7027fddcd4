# A backup of version 1 could not be restored by the first release

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the upgrades.

**How it showed.** The new program backed a cluster up before `upgrade finish`, and replaced the backup that was the way back. The first release called the new one damaged.

**Cause.** The manifest had a new field, `end_hashes`, which its id covers. The first release drops the field, and so computes another id.

**Fix.** A backup of version 1 has those hashes under another name, which the id does not cover. This release also checks a manifest's version before its id, so it will not call a later release's backup damaged.

**Test.** `TestAManifestIsNeverCalledDamagedForItsVersion`.

**Tried and dropped.** Leaving the hashes out at version 1. A backup after an unnoticed loss then replaced the earlier one. Nor can the old field leave the id, or backups that have it would be called damaged.

**Cost.** None.
