# Garbage in a last record's frame passed for a tear

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fix for [flipped-length-passes-for-a-tear](flipped-length-passes-for-a-tear.md), by reading.

**How it showed.** In a test of the log. A last record with garbage over both its length and its checksum was dropped as torn, so its disk could have been vouched for.
So was one with garbage over its marker and a zero at the end of its frame, and one with its first bit flipped, in the one file of 128 whose marker began with 0x80.

**Cause.** A record's end was found by its length, or else by its checksum, so one of them had to be sound. And a first byte of zero is what a tear leaves.

**Fix.** A frame has a checksum of its own. If that is wrong, though the frame has its first byte and something follows it, only an empty sector at its end passes for a tear.
If it is right, the length says where the record ends. New markers have their top two bits set.

**Test.** `TestNoGarbageInALastRecordsFramePassesForATear`, `TestNoGarbageAfterALastRecordsMarkerPassesForATear` and `TestNoFlippedBitInALastRecordsMarkerPassesForATear`. `TestNoTearPassesForDecay` tears a record at every byte, from either end.

**Tried and dropped.** The first fix kept the format. It took the last byte that was not zero for the record's end, and asked whether the body parsed.
Garbage that spared the marker, raised the length and spoilt the body's own lengths still passed for a tear, as the second test shows.

**Cost.** Four bytes in each record, and folder layout 5. Damage that leaves zeros where a crash would still [passes for a tear](vouch-for-a-damaged-last-record.md).
