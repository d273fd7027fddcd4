# After a second restore the terms did not leap, and one old disk won

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fix for [late-replica-keeps-its-term](late-replica-keeps-its-term.md), which had caused it.

**How it showed.** With processes. A second restore missed a disk that had joined a life, and had no entries. One restored replica was vouched for beside it, or the third came up empty.
A payment committed. Then one disk from the first restore came back and won an election, and the other two set theirs aside.

**Cause.** That fix took a restored disk for a late one, and lowered its term, unless most disks were known to have been restored since. A silent or empty one counted as not.

**Fix.** That part is undone. A disk is late only if another has entries.

**Test.** `TestASecondRestoreThatMissesADiskWithNoEntriesKeepsItsPayments` and `TestARestoreThatMissesOneDiskWaitsForIt`, in the simulator.

**Tried and dropped.** On paper: counting silent disks as restored since. The rule would then never apply to the case for which it was made.

**Cost.** That case is open again. It is a wrong answer, where this lost data.
