# The upgrade's steps could close the way back that they promised

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Step 2 said to add `from_files: true`, and step 3 that the servers could still go back. The third release then did not start: `field from_files not found`.

**Cause.** It refuses any field that it does not know.

**Fix.** The line is needed only once `upgrade finish` has run, so the changelog gives it after that step. The program is unchanged.

**Test.** None, since only the order of the steps changed.

**Cost.** None.
