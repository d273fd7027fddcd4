# `recover` accepted a place with a damaged segment

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** `recover` said that its first step was done, and marked the old cluster as replaced. Then no server could be restored, though an earlier backup and its logs had the segment.

**Cause.** Nothing read a place's segments before the servers did, and a bad one did not count against its base.

**Fix.** A server starts from the newest base whose segments are sound, as far as it needs them. `recover` makes the same choice before it marks anything, and refuses if there is none.
A cluster's first backup also reads the segments that it finds in the place and that are not archived, and writes a damaged one again.

**Test.** `TestADamagedSegmentIsSealedAgainFromAnEarlierBackupOrRefused` and `TestARestoredClusterDoesNotAdoptADamagedSegment`.

**Cost.** History that does not stay in the archive is read once by `recover`, twice by each server, and once more for the first backup.
