# Mending a damaged segment left every earlier backup unrestorable

**Kind:** lost backups, with a false report of success. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** An operator deleted the segment that `backup verify` named, and backed up again. The check then passed, but no earlier backup could be restored.

**Cause.** The new copy has a fresh name, and earlier bases name the deleted one.

**Fix.** If the named object is gone or damaged, restores, checks and mirrors try the others with its stem, which has the segment's hash and the keys. Expiry still demands the very objects that a base names before it removes an earlier one.

**Test.** `TestASegmentThatIsStoredAgainMendsTheEarlierBackups`.

**Cost.** One listing for each segment that is gone.
