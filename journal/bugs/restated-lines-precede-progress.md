# Lines that restate a restore were dated before earlier lines of progress

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the stream.

**How it showed.** A reader had been told that all before a time had come. After a restore it was given `undone` lines, and reopened holds, with earlier dates.

**Cause.** Each restated line had the date of the change that it repeats or takes back.

**Fix.** None is dated before the first entry that follows the old cut. No line of progress is later than that, and every reader finds the same date.

**Not a bug.** A reader that began with `--since` may be given `undone` for a payment from before that. The balance does change then, so without that line its sums would be wrong.

**Test.** `TestARestoreUndoesWhatItTookBack` and the stream's seeded histories, which now check every line against the last progress.

**Cost.** An `undone` line no longer has its payment's date. The line that it undoes does.
