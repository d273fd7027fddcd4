# If the old folder named no place, the one in --from was neither watched nor marked

**Kind:** wrong answer, and lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The old servers were only cut off, and one balance was paid out in both clusters.

**Cause.** The list of other addresses was empty if the old file had none.

**Fix.** [Every restore treats every place alike](../one-life.md).

**Test.** `TestThePlaceThatIsNamedIsMarkedThoughTheFolderNamesNone`.

**Cost.** None.
