# A flipped bit in a last record's length passed for a tear

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fix for [vouch-for-a-damaged-last-record](vouch-for-a-damaged-last-record.md).

**How it showed.** As that bug did, with the bit in the record's length. The vouch was taken, and a committed payment was then answered *aborted*.

**Cause.** The record seemed to end among the zeros that follow it, as a torn one does.
A second hole was found by reading: a file whose only record had decayed was removed as empty, before the replica had saved that it was lost.

**Fix.** A record whose checksum fits everything up to the file's last byte that is not zero was written whole, whatever its length says. A file with a decayed record is kept.

**Test.** `TestNoFlippedBitInALastRecordsLengthPassesForATear` and `TestADecayedRecordIsKeptUntilTheLogHasALaterOne`.

**Cost.** None. A damaged record with a whole sector of zeros still passes for a torn one.
