# later.jsonl lacked the holds that a split gave to the child

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** With `--until` a time before a `grow`, half of the holds from between the two were neither kept nor listed.

**Cause.** That time was read from later rows. The parent had dropped those holds, and the child was read only from its birth on.

**Fix.** The export [follows the logs](later-out-of-order.md). Across a hole, a child's rows are read from the date of the cut, and one index keeps anything from being listed twice.

**Test.** `TestHoldsFromBeforeASplitAreExportedFromTheLogsOrTheRows`.

**Cost.** None.
