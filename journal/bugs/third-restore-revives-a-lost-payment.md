# After a third restore, a lost payment and its replacement were both made

**Kind:** wrong answer (P24). **State:** fixed. **Found by:** a tester of the fixes to restores.

**How it showed.** A payment was repeated after one restore, lost for good after a second, and paid under a new id. A third listed both as committed, with no line as `lost`.

**Cause.** [The fix for a second restore](second-restore-revives-a-lost-payment.md) asked whether any later cluster had the id, and not whether one did after it was given up.

**Fix.** The clusters are asked from the newest back. The first that either has the id, or had given it up, decides.

**Test.** `TestOnlyWhatTheLastClusterToKnowHadGivenUpIsListedAsLost`.

**Cost.** None.
