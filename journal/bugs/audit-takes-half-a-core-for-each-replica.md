# An audit takes half a core for each replica, and not for each server

**Kind:** promise. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P461; docs/deployment.md, "Audits and backups together use at most half of a core on a server".
**Takes:** plain use, with `--machines`. The manual's own example has eight replicas on each server, and says to schedule audits.

**How it showed.** Expected: at most 50% of a core.
Got: 240% on an idle server with six replicas and four cores. With eight replicas, a scheduled audit can take all of four cores from payments, and an operator who sized by that sentence has no room for it.

**Cause.** the readers' turn is `hosted.readingCut` (internal/server/replica.go:41, cuts.go:116), which each replica has for itself. The comment at cuts.go:22 says "for each replica".

**A fix to try:** one turn for the whole server, or a few by its number of processors, with the page saying so. A read that waits for the archive should not hold that turn.
**Elsewhere:** the shards' own backups use the same turn (backups.go), and all fall due together. By reading, their compression, encryption and checking of segments are outside it altogether.

**Test.** [Its script](../../internal/lab/bugs/testdata/audit-takes-half-a-core-for-each-replica/run) is expected to fail. Its finder saw it in 3 of 3. The control, one replica, used 48% and 50%.
