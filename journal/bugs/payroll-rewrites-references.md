# A payroll paid Chinese and Japanese references under other text

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the commands.

**How it showed.** `給与１月分` was paid as `給与1月分`, so `payment find` did not find it.

**Cause.** Every cell was folded to its usual width, for the sake of numbers and headings.

**Fix.** A row keeps its cells as written too, and the reference comes from those. A record whose hash is of the folded text goes on with that text, since its ids were sent so.

**Test.** `TestAReferenceIsPaidAsItIsWritten` in `internal/ops/accountfile`. `TestTheSecondReleasesRecordGoesOn` in `internal/ops/payroll`.

**Cost.** None.
