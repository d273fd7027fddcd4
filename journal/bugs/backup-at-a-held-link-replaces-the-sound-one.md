# A backup replaced the sound one while a link waited for a lost account

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fix for [backup-of-a-lost-shard-replaces-the-sound-one](backup-of-a-lost-shard-replaces-the-sound-one.md).

**How it showed.** An accepted loss forgot an account, and [a credit to it waited](credit-to-a-lost-account-stops-the-shard.md). `status` advised a restore, and exited with 0. The next backup succeeded, in place of the one that had the account and its opening balance.

**Cause.** A backup compared only the links' cursors, which agreed.

**Fix.** It also fails if a credit that is on its way names an account that it lacks. `status` exits with 1 while a link waits so.

**Test.** `TestABackupThatOwesACreditToALostAccountFails`. Only the tester's script checked the exit of `status`.

**Tried and dropped.** Nothing.

**Cost.** Taking or reading a backup keeps 8 bytes for each account. It missed [an account that was opened again in another currency](backup-at-a-held-link-other-currency.md).
