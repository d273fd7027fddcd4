# History was dropped for a place that was no longer called replicated

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the disks and the archive.

**How it showed.** An operator took `replicated` off a place, and added a second that could not be written to. The replicas dropped their files all the same. When the first place was lost, so were 11 outcomes of 40.

**Cause.** Each copy was logged with the flag, and only that was consulted.

**Fix.** A copy counts as replicated only if the cluster file says so now. That holds for dropping a file, and for what a restore leaves to the archive.
The same pass found that a replica removed any file whose name began like a segment's, or ended in `.partial`. It now removes only exact names, and only of its own history.

**Test.** `TestNoFileIsDroppedForAPlaceThatIsNoLongerCalledReplicated` and `TestOnlyASegmentsOwnFilesAreDropped`.

**Cost.** None.
