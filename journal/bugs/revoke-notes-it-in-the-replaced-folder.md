# A revocation was noted in the folder of a cluster that had been replaced

**Kind:** security. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After a restore onto the same hosts, the saved context still named the old folder, and still worked. `tollgate revoke` added the till to that folder's list. When the new cluster lost all its disks too,
the next restore let the till back in.

**Cause.** Only the commands that change a folder looked for its mark. Those that call a cluster did not, although the page says that every command refuses it.

**Fix.** They do now, and name the folder that took its place. The steps of a restore save the context again, and say to copy the new bundles.

**Test.** `TestNoCommandTakesTheFolderOfAReplacedCluster`.

**Cost.** To ask a replaced cluster whether it still runs, give `--servers` and `--credentials`.
