# One listing that stalled ended a shard's backups

**Kind:** hang. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** A proxy stopped an answer half way, and kept the connection. Ninety seconds after the store was well again, the leader had taken no backup and the mirror had copied nothing. Neither named a problem.

**Cause.** Only two callers put a time limit on a listing.

**Fix.** `Place.Each` gives up when the place has been silent for its timeout, in a folder too. The time that its caller spends on each object does not count. A bucket's listing then goes on from the last name.

**Test.** `TestAListingThatStallsGoesOnFromWhereItWasOrFails`.

**Cost.** A goroutine for each listing. A bucket that stays silent is given up after two timeouts, and not one.
