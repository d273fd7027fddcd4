# A hold that was drawn on stays `lost`, though it is listed as aborted (minor)

**Kind:** wrong answer (minor). **State:** open. **Found by:** a tester of the fixes to restores, at `7ee55d0a`.
**Promise.** P891, and docs/restore.md: "An id that is listed as aborted stays aborted, with its reason, code, terms and `drawn` ... Only a hold that is older than the id window, and whose deadline passed before the activation, is `lost` instead."

**What happens.** A hold is captured in part and voided after the point. Its deadline passes before the activation. It is seconds old, and listed as cancelled with 10.00 drawn, but the new cluster says `lost`.

**Cause.** In `bindAbort` (internal/shard/commit/recorded.go) the case `a.DrawnOn` returns before `lost` is replaced, and nothing ends that hold again. Its draw cannot be made again either, so `lost` may be the better answer: the page now says so, which is no fix. Binding the abort as it is listed would claim a total that has not moved.

**Runs.** Shown 3 of 3. CONTROL=1 (no draw): aborted as listed.

**Test.** [Its script](../../internal/lab/bugs/testdata/drawn-hold-stays-lost-though-listed/run) is expected to fail.
