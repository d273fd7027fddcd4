# Garbage in a last record's frame passed for a tear

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fix for [flipped-length-passes-for-a-tear](flipped-length-passes-for-a-tear.md), by reading.

**How it showed.** In a test of the log. A last record with garbage over both its length and its checksum was dropped as torn, so its disk could have been vouched for.
So was one with garbage over its marker and a zero at the end of its frame, and one with its first bit flipped, in the one file of 128 whose marker began with 0x80.

**Cause.** A record's end was found by its length, or else by its checksum, so one of them had to be sound. And a first byte of zero is what a tear leaves.

**Fix.** If the file's last byte that is not zero looks like a record's end, and no sector before it is empty, a tear must have left the marker, a greater length and a body that is cut short.
Anything else is decay. New markers have their top two bits set.

**Test.** `TestNoGarbageInALastRecordsFramePassesForATear` and `TestNoFlippedBitInALastRecordsMarkerPassesForATear`. `TestNoTearPassesForDecay` tears a record at every byte, from either end.

**Tried and dropped.** On paper: a checksum of the frame. It changes the log's format, for the one case below.

**Cost.** A tear just after the first byte of an entry's term passes for decay, if that byte is 0xff. That replica then rejoins as lost, which is safe.
Garbage that spares the marker, gives a greater length and spoils the body's own lengths too still [passes for a tear](vouch-for-a-damaged-last-record.md). Files that were begun before the fix keep their markers.
