# Old servers could not read the mark that root's `recover` left

**Kind:** lost data: two clusters serve. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** The servers ran as the unit's user, with a folder for backups. Root ran `recover`. The old servers were started again, committed a payment, and said nothing of the mark.

**Cause.** A folder's objects are private to their writer's user and group. The servers dropped the error of reading the marks.

**Fix.** What is written to a folder is given to the owner of its register, or else of the place. Another user than root gives it that group. A server that may not read the marks reports a health problem. It does not stop, since whoever can write to the place could then stop the cluster.

Making only the mark readable by all lost: the servers also need the backups that a restore adds, and the folders that it makes.

**Test.** `TestWhatRootWritesBelongsToTheServersUser`, and `TestMarksThatMayNotBeReadAreAHealthProblem`.

**Cost.** One or two more `stat` calls for each object. Root cannot write to a share that lets it create files but not give them away.
