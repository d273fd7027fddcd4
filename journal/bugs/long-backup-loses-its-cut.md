# After ten minutes, a backup could not go on from another replica

**Kind:** broken promise. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A backup read one replica for over ten minutes, and that replica was killed. The other two said that they did not hold the cut, and the backup failed.

**Cause.** Each replica lets go of a cut that it has not itself been asked to read for ten minutes.

**Fix.** While a cut is open, its reader asks every replica for an empty part of it every two seconds. That covers audits too.

**Test.** `TestReplicasThatAreNotBeingReadKeepACutThatIsOpen`.

**Cost.** One small call to each server every two seconds. Every replica holds back the space of old rows until the backup ends.
A backup still fails, and removes what it has copied, if all of a shard's replicas restart while it runs.
