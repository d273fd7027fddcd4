# `backup verify` passed a place whose newest backup was damaged

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** With a damaged object under `bases`, it vouched for the backup before, and exited with 0.

**Cause.** The reading of bases left a damaged one out in silence.

**Fix.** `Place.Check` fails, and names each. Expiry removes old bases by name, or a damaged one would fail every check for ever.
Expiry also trusted the base that it kept. It now reads that one's rows, and the segments that the oldest base lacks, before it removes any. It removes only objects whose names are exactly its own.

**Test.** `TestACheckNamesADamagedBaseUntilThatExpires`, `TestNoBaseExpiresForOneThatCannotBeRestored` and `TestAnOperatorsCopiesOfObjectsAreNeitherUsedNorRemoved`.

**Cost.** Each backup is read once more, when the one before it expires.
