# A row that began with # and had a mistake was left out in silence

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the commands.

**How it showed.** `#N/D;1200,00` and `#1042,101,70` were skipped, and the command said that all lines were paid.

**Cause.** A comment was refused only if it could be read as a whole row, so each mistake turned a row into a comment.

**Fix.** `checkLines` accounts for every line of the text. It begins a row that is used, or is empty, or is refused because it has a number where a row has one, or is named as skipped. A `#` before an account's number or a space still makes a comment in the accounts' column.
A row whose amount is the sum of the others, and whose account is their sum or their count, is refused as a total. One had been paid.

**Test.** `TestNoRowIsLeftOutInSilence` and `TestLinesThatAreSkippedAreNamed` in `internal/ops/accountfile`.

**Cost.** A comment with a number in the amounts' column may be refused. The commands print one more note.
