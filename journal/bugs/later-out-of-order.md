# With --until, later.jsonl listed a payment before its money

**Kind:** wrong answer, and then lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** Repeated in the order of the file, payments aborted for want of money, and their ids were lost for good.

**Cause.** The plan lists logs only as far as the cut. The salvage took the rest for a hole, and read it from the newest backup's rows, which have no order within an entry.

**Fix.** Each shard gets a course to every end of its logs, and `--until` only chooses the cut. Rows are read only across a true hole. A damaged log after that time counts as one, with a note.

**Test.** `TestRepeatingTheLaterPaymentsInOrderRestoresEveryBalance`.

**Cost.** A restore to an early time applies every log that follows it, to export them.
