# An export had empty values in place of nulls

**Kind:** wrong answer (P60). **State:** fixed. **Found by:** a tester, which was a model, adding up refunds in DuckDB.

**How it showed.** With one payment in 33 a refund, the sum of the credits `WHERE refunds IS NOT NULL` was 45% too high.

**Cause.** For an optional field that is no pointer, parquet-go v0.32.1 finds the nulls 64 rows at a time, and takes some runs of them for values. Our tests had few rows with such a field.

**Fix.** Every optional field is a pointer, and each file says in its metadata that its nulls are exact. An export writes any file without that mark again, with a null for each zero, so it needs no old segment.

**Test.** `TestNullsAreExactWhateverRunsTheyComeIn`, `TestEveryOptionalColumnIsAPointer` and `TestAnEarlierVersionsFilesGetTheirNullsBack`.

**Cost.** Each export reads the footer of every file that its folder has.
