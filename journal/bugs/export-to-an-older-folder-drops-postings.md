# An export that added to the second release's folder dropped postings

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [export-has-holes-after-a-split](export-has-holes-after-a-split.md).

**How it showed.** The upgrade came while a child was part way through the shared postings. The first 1,024 were never exported.

**Cause.** That of [export-of-a-child-first-drops-postings](export-of-a-child-first-drops-postings.md).

**Fix.** The same.

**Test.** `TestPostingsThatBothHalvesSealAreExportedOnceAndAsSoonAsEitherHas` in `internal/ops/export`.

**Cost.** None.
