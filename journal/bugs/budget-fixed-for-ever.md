# One `SetBudget` could choke the cluster for ever

**Kind:** hang, security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** An operator set the total budget to 1, naming version 2^32-2. After its revocation nobody could change that budget. A till could do the same to its list of inviters.

**Cause.** A shard takes any higher version, so that one which has missed a change catches up, and there was none after 2^32-1.

**Fix.** A version may not be over 2^20 ahead of the id clock's seconds, which no call can move. After a thief has gone up to that ceiling, the next change is told to wait a second, and the clients do. The versions last until the id clock shows the year 2106.

**Test.** `TestTheHighestVersionThatAThiefCanNameHasASuccessor` in `internal/shard`, and `TestABudgetCannotBeFixedForEver` and `TestInvitersCannotBeFixedForEver` in `internal/lab/attack`.

**Tried and dropped.** Versions of 64 bits, as confinements have, would change the API and both clients. A bound on each jump would only make a thief take many.

**Cost.** A rule of version 1 changed. A setting that has been pushed to the ceiling can be changed once for each second that has passed.
