# `up` made an empty cluster where a restore had been cut short

**Kind:** other (minor). **State:** fixed. **Found by:** a tester of the fix for [up-killed-before-its-cluster-file](up-killed-before-its-cluster-file.md).

**How it showed.** `up --restore` was killed before it wrote the cluster file. A bare `up` then said that the cluster was up, and it had no accounts. Nothing was lost.

**Cause.** That fix cleared the folder without reading which backup the first run had named.

**Fix.** It refuses, and asks for the same flags again.

**Test.** `TestARestoreThatWasCutShortIsNotTakenForANewCluster`.

**Tried and dropped.** Nothing.

**Cost.** None.
