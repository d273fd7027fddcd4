# Two stray quotes swallowed the rows between them

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the commands.

**How it showed.** Ditto marks in an ignored column made five rows into two, and nothing said so.

**Cause.** CSV takes all between two quotes for one cell, and nothing looked at an ignored cell.

**Fix.** [The same rule](line-that-begins-with-a-hash-is-not-paid.md) reads each line of a row as if it had no quotes, and refuses a second that has a row's numbers. A cell that begins and ends with the separator is refused too, since two ditto marks on one line would shift its columns.

**Test.** `TestNoRowIsLeftOutInSilence` in `internal/ops/accountfile`.

**Tried and dropped.** Refusing any later line that has the numbers. That refused a name of two lines in the first column, as a spreadsheet saves it.

**Cost.** A cell of several lines, one of which looks like a row, must be put on one line.
