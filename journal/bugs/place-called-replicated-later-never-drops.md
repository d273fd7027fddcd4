# Once an archive's place was called replicated, the files that it already had were never dropped

**Kind:** promise (P507, P508). **State:** fixed. **Found by:** a tester of the archive.

**How it showed.** A cluster went from two places to one, which its file must then call replicated. Every file from before that stayed on the replicas, and `status` said for good that a segment "has too few sound copies". A restore would have copied all of history to every replica.

**Cause.** A copy counted as replicated only if both the cluster file and the log said so, and a sound copy is never logged again.

**Fix.** Dropping a file, and what a restore leaves to the archive, go by the cluster file alone. A replica still reads the whole copy first.

**Test.** `TestFilesAreDroppedForAPlaceThatIsCalledReplicatedLater` and `TestARestoreCallsAPlaceReplicatedAsTheClusterFileDoesNow`. Its script on real servers passed, and was removed.

**Cost.** None.
