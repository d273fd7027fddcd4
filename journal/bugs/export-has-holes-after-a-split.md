# After a split, an export lacked an account's earlier postings

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of growth.

**How it showed.** The child had sealed, and its quiet parent had not. The export had an account's postings from the 202nd on, and they summed to less than its floor.

**Cause.** Both halves seal the postings that were live at the split. They were exported with the parent, which may seal them much later.

**Fix.** They go with whichever half is exported first, under the shard and number that they were made with. The other half reads the folder's files to see how far that has come.

**Test.** `TestPostingsThatBothHalvesSealAreExportedOnceAndAsSoonAsEitherHas` in `internal/ops/export`.

**Tried and dropped.** Exporting them with the half that has the account. Each account's run was then whole, but a quiet child left gaps in the parent's numbers, which a tester's checker of growth found. It also could not add to an older folder.
On paper: holding a child's segments back until its parent has sealed, which a quiet parent never does.

**Cost.** Such segments are exported one at a time. If the halves are exported to two folders, both have those postings.
