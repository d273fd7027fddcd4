# A row that began with # was skipped if its quoted cells had commas

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [line-that-begins-with-a-hash-is-not-paid](line-that-begins-with-a-hash-is-not-paid.md).

**How it showed.** `"#1 Pizza, Inc.","Rome, Italy",9,20.00` was named as a comment, and not paid.

**Cause.** The fix split a comment with its quotes taken out, which shifted the columns.

**Fix.** A comment is judged both with its quotes and without. A title with dates, and a remark that begins with `#` and a space and has one number, are no longer refused.

**Test.** `TestNoRowIsLeftOutInSilence` in `internal/ops/accountfile`.

**Cost.** None.
