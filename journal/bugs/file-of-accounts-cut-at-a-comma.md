# A file of accounts with headings could still open another amount, or leave an account out

**Kind:** money that nobody meant to move. **State:** fixed. **Found by:** a tester who followed the documents, on real processes.

**How it showed.** With `--unit major`, an unquoted `1,500.00 EUR` before a column of notes opened 1.00 EUR. So did `1,500` before a column of delegates that other rows left out, and it made member 500 a delegate. A row that began with the name `#1 Pizza` was skipped.

**Cause.** A currency's code or sign hid that the next cell was an amount's end. A row that filled its headings was trusted, though the other rows were shorter. Any line that began with `#` was a comment.

**Fix.** All three are refused. A comment is refused only if it is a whole account as it stands, so a `#` before an account's number still takes its line out.

**Test.** `TestAFileThatMayMeanSomethingElseIsRefused`.
