# A segment that once could not be read was never read again

**Kind:** hang. **State:** fixed. **Found by:** a tester, by reading.

**How it showed.** Only in a test. After a passing error, a replica took its sound file for lost. With no other replica to copy from, it stayed unready until it was restarted.

**Cause.** The mender only ever copied a file that it had found lacking.

**Fix.** When no other replica gives a copy, it verifies its own file again.

**Test.** `TestASegmentThatNobodyElseHasIsReadAgain`.

**Cost.** A damaged file that nobody can replace is read again with each attempt, up to the damage.
