# One bad bit on one restored disk overwrote the two good ones

**Kind:** lost data. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A bit flipped in one restored server's Pebble manifest before its first start. It started without complaint, led, and replaced the other replicas' rows with its own, which lacked thousands of payments.

**Cause.** The log position sorts first, so a restore wrote the old cluster's before any row, and a snapshot did the same. Pebble takes a bad manifest record for a torn one, and goes back to an earlier flush.
That had part of the rows and a high position, and the store took it for a snapshot that had just been installed.

**Fix.** A position is never written before the rows that it describes. `store.Format` leaves out any that it is given, and an `Arrival` holds its own back until `Install`. Rows without a position are damage, so the folder is set aside.

**Test.** `TestPartOfTheRowsNeverPassesForAll`, for a restore and a snapshot. `TestOneBadBitOnOneRestoredDiskLosesNothing` is the first case, on real servers.

**Tried and dropped.** Resetting the log only if an installation is on record was considered. Rows that have a position are now whole, so setting them aside would only lose a sound copy.

**Cost.** None.
