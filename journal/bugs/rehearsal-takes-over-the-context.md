# During a rehearsal, commands went to the rehearsal

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** `revoke` and `account freeze` in another shell succeeded against the rehearsal, and the thief went on paying in the real cluster. Afterwards no context was current, so scheduled backups failed.

**Cause.** `up` and `demo` always made their cluster the current context, over any other and over one of the same name.

**Fix.** `cli.LendContext` takes the place only if it is free, and gives back only what it took. A rehearsal never takes it. Otherwise the suggested commands name the folder.

**Test.** `TestARehearsalLeavesTheCurrentContextAlone` and `TestUpBecomesTheCurrentContextOnlyIfThereIsNone`.

**Cost.** Someone who has a current context must name the local cluster.
