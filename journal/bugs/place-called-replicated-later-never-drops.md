# Once an archive's place is called replicated, the files that it already has are never dropped

**Kind:** promise (disks stay full, and a page never ends). **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P508 and P507; docs/history.md, "or in one that its cluster file calls replicated".
**Takes:** plain use: going from two places to one, as when one is lost for good. The file is then refused unless that one has `replicated: true`.

**How it showed.** Expected: replicas keep at most `keep_bytes`, and none on a nearly full disk.
Got: `audit --full` passes, but every file from before the change stays, up to 32 GiB for each replica. `status` says "segment 5 has too few sound copies" for good, so ServerUnhealthy and ArchiveFailing never clear. The runbook's remedy, mounting the place, does not apply.

**Cause.** `copyIn` (internal/node/history/checking.go:106) needs the flag both in the file and in the copy as it was logged. A sound copy is never logged again.

**A fix to try:** go by the cluster file alone, or have `check` log a new edition with the flag.
**Elsewhere,** by reading: `ArchivedIn` (internal/server/backup/archived.go:54), so a restore then copies all of history to every replica.

**Test.** [Its script](../../internal/lab/bugs/testdata/place-called-replicated-later-never-drops/run) is expected to fail. Its finder saw it in 3 of 3. The control, flagged from the start, passed 2 of 2.
