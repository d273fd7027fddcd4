# The stream ended in silence if a restored cluster had backed up only some shards

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the operator's tools, from reading.

**How it showed.** A restore had undone the last payments. The place had a backup of one of the new shards. A reader ended with success, as if it had caught up.

**Cause.** The warning that a cluster has been replaced was left out as soon as its successor had any backup.

**Fix.** It is given until the successor has a point that can be read.

**Test.** `TestASuccessorThatHasBackedUpOnlySomeShardsIsNotTakenForThePresent`.

**Cost.** A reader that may not wait also fails in the seconds before the new cluster's first logs.
