# A payroll that could not begin did not say why

**Kind:** other promise (P373). **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** With `--json`, one that lacked funds gave no reason. One from the account of its member's required fee reserved its total, and then aborted every line as `malformed`. A capture of a reservation was told to add a leg.

**Cause.** The reason went only to the error stream. The other two were left to the cluster, which sees only the terms that were made for them.

**Fix.** Each unpaid line has the reservation's `reason`. The other two are refused in their own words, before anything is sent.

**Test.** `TestAPayrollThatCannotBeginSaysWhy` and `TestACaptureOfAReservationSaysHowToDrawOnIt` in `cmd/tollgate`.

**Cost.** None.
