# A post-quantum key beside a classic one stopped all backups

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** `init` and `status` accepted the two keys. After the restart nothing was shipped.

**Cause.** age checks that keys can be mixed only when it encrypts.

**Fix.** `ParseRecipients` encrypts an empty message to them.

**Test.** `TestKeysThatCannotBeUsedTogetherAreAMistake`.

**Cost.** None.
