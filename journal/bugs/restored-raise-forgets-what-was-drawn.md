# After a restore, a voided raise said that no money had moved

**Kind:** wrong answer. **State:** partly fixed. **Found by:** a tester of the fixes to restores.

**How it showed.** Part of a hold was captured before the restored point. After it, the hold was raised and the raise voided. The new cluster gave that raise no `drawn`.

**Cause.** An abort that a restore binds for an id that it lacks has no terms and no total. The commands took a record with no terms for one that was no hold.

**Fix.** Of such a record they say only that nothing was paid "under this id", which is true.

**What is left.** The total is still not carried over. The first hold has it. A fix would give the recorded abort its terms, which a decline's code needs too.

**Test.** `TestAnAbortWithNoTermsProvesNothingOfOtherIDs`. [Its script](../../internal/lab/bugs/testdata/restored-raise-forgets-what-was-drawn/run) is expected to fail.

**Cost.** None.
