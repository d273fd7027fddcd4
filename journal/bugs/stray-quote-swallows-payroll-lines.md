# Two stray quotes swallowed the rows between them

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the commands.

**How it showed.** Ditto marks in an ignored column made five rows into two, and nothing said so.

**Cause.** CSV takes all between two quotes for one cell, and nothing looked at an ignored cell.

**Fix.** [The same rule](line-that-begins-with-a-hash-is-not-paid.md) reads each later line of a cell as if it had no quotes. A cell that begins and ends with the separator is refused too, since two ditto marks on one line would shift its columns.

**Test.** `TestNoRowIsLeftOutInSilence` in `internal/ops/accountfile`.

**Cost.** A cell of several lines, one of which looks like a row, must be put on one line.
