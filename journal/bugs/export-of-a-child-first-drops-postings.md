# Exporting a second child before its parent dropped postings

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [export-has-holes-after-a-split](export-has-holes-after-a-split.md).

**How it showed.** After two splits, the folder had 1,280 of 2,560 postings.

**Cause.** All below the highest shared number in the folder was taken for exported.

**Fix.** Only the runs that its files have are left out.

**Test.** `TestPostingsThatBothHalvesSealAreExportedOnceAndAsSoonAsEitherHas` in `internal/ops/export`.

**Cost.** None.
