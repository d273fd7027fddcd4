# `up` refused a folder in which it had been killed before it wrote the cluster file

**Kind:** hang. **State:** fixed. **Found by:** a tester's lead.

**How it showed.** The folder had an authority and bundles, and no cluster file. The next `up` said that it was not empty, though its help says that it finishes a first run that was cut short.

**Cause.** The fix of [up-stuck-after-failed-first-run](up-stuck-after-failed-first-run.md) goes on only from a cluster file.

**Fix.** If the folder has FIRST-RUN, no cluster file and no server's data, `up` removes what it makes before that file, and begins again. It writes FIRST-RUN only into a folder that it has found empty.

**Test.** `TestAFirstRunThatWasKilledBeforeItsClusterFileCanBeRunAgain` and `TestAFolderWithDataIsKeptThoughItsClusterFileIsMissing` in `internal/lab/localcluster`.

**Cost.** None.
