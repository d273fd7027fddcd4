# After a restore, a hold that had timed out held its money again

**Kind:** lost data (P693). **State:** fixed. **Found by:** a tester of the fixes to restores.

**How it showed.** After the restored point, 10 of a hold of 60 was captured, the hold timed out, and the payer spent 90 of its 100. When those calls were repeated, the 50 stayed held, and the payment of 90 was `lost` for good.

**Cause.** A hold that is [kept for its draws](../recorded-answers.md) ended only at a void, or once the gap was passed. A timeout leaves no void to repeat.

**Fix.** Its row counts its listed draws, and it ends with the last of them, for its recorded reason. So a repeated void is also answered as it was the first time.

**Test.** `TestAHoldThatIsKeptEndsWithItsLastDrawAsThatWasFirstMade`.

**Cost.** A row is written for each draw that is made again.
