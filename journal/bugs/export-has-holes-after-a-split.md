# After a split, an export lacked an account's earlier postings

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of growth.

**How it showed.** The child had sealed, and its quiet parent had not. The export had an account's postings from the 202nd on, and they summed to less than its floor.

**Cause.** Both halves seal the postings that were live at the split. They were exported with the parent, which may seal them much later.

**Fix.** They go with the half that has the account, as payments go with their anchor, under the shard and number that they were made with. Each file's metadata names that rule. An export refuses to add to a folder in which the old rule has divided the same split.

**Test.** `TestAnAccountsPostingsAreExportedWithTheHalfThatHasIt` and `TestAnExportThatDividedASplitByTheOldRuleIsNotAddedTo` in `internal/ops/export`.

**Tried and dropped.** On paper: holding a child's segments back until its parent has sealed, which a quiet parent never does.

**Cost.** A cluster that had grown must be exported to a new folder once.
