# Regular backups by hand into the cluster's own place stop all expiry

**Kind:** promise (the place grows without bound, and nothing says so). **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P464; docs/deployment.md, "In the cluster's own place it expires" and "Old backups go with their logs".
**Takes:** plain use: a job that runs `tollgate backup` into the cluster's place oftener than `backups.every`, such as hourly. The command's own example has that address.

**How it showed.** Expected: backups and logs that are older than `keep_for` go.
Got: nothing is ever removed, neither the logs, nor the cluster's backups, nor those by hand. `status` shows no problem. Only a failed write starts an expiry, and a bucket is never full.

**Cause.** `Expire` runs only after the shard has taken a backup itself (internal/node/shipper/bases.go:135). `newestBase` (internal/server/backup/keeper.go:157) counts one by hand too, so none ever falls due.

**A fix to try:** expire whenever a survey finds a newer base than at the last expiry, or leave bases with a `Set` out of the schedule.
**Elsewhere,** by reading: an expiry that fails once is not tried again before the next backup, so its health problem lasts for six hours.

**Test.** [Its script](../../internal/lab/bugs/testdata/backups-by-hand-stop-all-expiry/run) is expected to fail. Its finder saw it in 3 of 3. The control, another place, passed 2 of 2.
