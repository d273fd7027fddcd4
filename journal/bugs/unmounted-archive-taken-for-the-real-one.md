# A bare mount point was taken for the archive

**Kind:** lost data. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Servers started before the archive's share was mounted. The leader wrote segments into the mount point and logged them. The share then hid them, and replacing the disks lost the last copies.

**Cause.** The only test of a folder was that it exists, and a mount point always does.

**Fix.** Before and after each upload, the place must give a copy that the log says is there. The newest is tried first, and then a few older ones, so that some lost objects do not condemn a place.
A place's first copy has nothing to go by, so another replica must open it before it is logged. Nothing is mended into a place that fails the test, or dropped on its word.

**Test.** `TestAnEmptyPlaceIsNotTakenForTheOneThatWasUsed` and `TestAPlacesFirstCopyMustBeSeenByAnotherReplica`, and on real servers `TestABareMountPointIsNotTakenForTheArchive`.

**Cost.** Two small reads for each upload. A place that has really lost everything stops archiving until an operator refills or renames it.
If a shard's replicas share one machine, a share that was never mounted cannot be told from a plain folder; once it is mounted, the servers report the missing copies and keep their files.
