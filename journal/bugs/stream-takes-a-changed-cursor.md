# The stream took a cursor that no line had, and skipped lines

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the operator's tools, from reading.

**How it showed.** One digit of a `progress` line's cursor was raised. The stream went on from that time, with no error.

**Cause.** A cursor is checked by meeting its line again. Lines of progress depend on when they are printed, so any time passed.

**Fix.** Every cursor ends with a checksum.

**Test.** `TestACursorOfProgressThatNamesAnotherTimeIsRefused`.

**Cost.** Each line is nine bytes longer. No release has given out the shorter cursors.
