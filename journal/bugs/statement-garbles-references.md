# Statements garbled some references that were not ASCII

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the commands.

**How it showed.** 6 of 1,000 Greek references had `\xce\xbf` for a letter.

**Cause.** The writer that escapes all output took a letter that a buffer had split for two bad bytes.

**Fix.** It keeps an unfinished letter for its next write.

**Test.** `TestTextIsTheSameWhereverItsWritesEnd` in `internal/base/printable`.

**Cost.** None.
