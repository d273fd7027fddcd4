# After a change of keys, the newest point could still need the old key

**Kind:** lost data, with a false report of health. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** During the rolling restart, a leader with the new key took a backup, and one with the old key then shipped a log. No backup followed for six hours. `status` and `backup verify` passed, and `recover` failed with the new key.

**Cause.** A survey compared only the base's keys. A log's name said only that it was encrypted.

**Fix.** From version 4, a log's name has a checksum of its keys. A base is due if any log after it has other keys, or none. The restorable point ends before the first object that the keys in force do not open. `backup verify` fails for a point with several sets of keys.

**Test.** `TestALogWithOtherKeysCallsForABaseAndEndsWhatCanBeRestored`, `TestABaseCountsOnlyIfAKeyInForceOpensIt`, and the seeded `TestWhateverIsCalledSoundIsRestored`.

**Cost.** A change of format: earlier releases pass over such names. So they begin only with version 4, and until `upgrade finish` a log with other keys is noticed only if one side has none. After a wholly new key, a shard has no restorable point until its next backup is done.
