# A repeated removal succeeded before the last replica had moved

**Kind:** wrong answer (P147). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** `machine remove` was cut short in its last round. The repeat said at once that the server was removed, though its replica had been copied nowhere.

**Cause.** It skipped all waiting if the folder's file gave the server nothing.

**Fix.** Unless only doors are named, it always copies the file, and ends only when the servers show the target with every replica in service.

**Test.** `TestARemovalThatWasCutShortEndsOnlyWhenTheServersShowIt`.

**Cost.** Removing a server that never held anything also needs the others to be up.
