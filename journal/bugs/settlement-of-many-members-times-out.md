# A settlement of many members reports an outage, for being long

**Kind:** promise (a false outage). **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P564 and P367; docs/api.md, "`--timeout` is for each page of a long read".
**Takes:** plain use, with default flags: 50,000 members with a position, and an operator 100 ms from the cluster. On loopback, 200,000 members took 4 to 9 s of the 20 allowed.

**How it showed.** Expected: `tollgate settle` prints every position.
Got: the period closes, and after 20 s the command exits with 4, `outcome unknown (unavailable): no answer from …`, and prints none. Every page was answered promptly. Asking again fails alike, until `--timeout` is raised.

**Cause.** positions come 200 to a page, and internal/ops/cli/settle.go:36 and :84 read them all under `r.ctx`, which is one `--timeout`.

**A fix to try:** pass `r.paged()`. `Client.Settlement` honours that already. `ClosePeriod` then needs a limit of its own.
**Also:** `settlement show`, and `settlement report`, which begins with the same read, though the rest of it is paged.

**Test.** [Its script](../../internal/lab/bugs/testdata/settlement-of-many-members-times-out/run) is expected to fail. Its finder saw it in 3 of 3. The control, with 5,000 members, passed 2 of 2.
