# The advice of a refused activation was itself refused

**Kind:** wrong answer (minor). **State:** fixed. **Found by:** a tester of the backups, by reading.

**How it showed.** After a takeover from a mirror that could only be read, the servers were restored a second time. `activate` refused, and said to recover with `--from COPY --cluster-id ID`. `recover` answered that the copy is one backup, which takes no `--cluster-id`.

**Cause.** The cluster file names both the copy and the mirror's point, and the advice joined them. It also added `--until` to a salvage's backup.

**Fix.** Both flags are given only with a place.

**Test.** `TestTheWayBackToTheSamePointChoosesOnlyInAPlace`.

**Cost.** None.
