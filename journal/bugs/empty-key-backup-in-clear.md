# `backup --encrypt-to ""` wrote the ledger in the clear

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** With an unset variable for the key, the backup succeeded unencrypted, and said the same as an encrypted one.

**Cause.** The empty text became a list of no keys, which means no encryption.

**Fix.** [An empty flag is now an error](empty-flag-taken-for-default.md). `backup` and `backup verify` say whether the backup is encrypted.

**Test.** `TestABackupThatWasToBeEncryptedIsNeverInTheClear`.

**Cost.** None.
