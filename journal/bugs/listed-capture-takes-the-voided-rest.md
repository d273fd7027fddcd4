# After a restore, a listed capture's id could take the part of its hold that was voided

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes to restores.

**How it showed.** The payee repeated the id of a capture of 10 for all 60 of the hold, and that committed.

**Cause.** [The first fix](voided-hold-is-charged-after-a-restore.md) recorded only the ids of the draws.

**Fix.** Each has its debit too, and whether it was a raise. Other terms are refused as `id_reused`, and decide nothing.

**Test.** `TestAHoldThatIsKeptEndsWithItsLastDrawAsThatWasFirstMade`.

**Cost.** A few bytes for each listed draw.
