# After a restore that inherited no archived segment, an export gave the payments that it undid

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of exports.

**How it showed.** A young cluster was backed up, archived 30 payments, and was restored. The usual export of its archive succeeded, with those payments.

**Cause.** A restored cluster marked its first life in the archive only if it had inherited segments there. So the archive showed one cluster, the old one, and the export took that.

**Fix.** Every life that an activation begins is marked. The archive then shows two clusters, and the export asks which is meant. A rehearsal is never activated, and leaves no mark. Until the activation, the archive still shows only the old cluster.

**Test.** `TestARestoredClusterShowsInTheArchiveThoughItHasInheritedNoSegment`.

**Cost.** Each replica of such a cluster writes a small object to each place as it starts.
