# A repeated refund was refused if it gave its sale another till's number

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** One till sent a refund, and another repeated it with its own number in the sale's id. That was `id_reused`, though the refund had committed. So was a draw on a hold.

**Cause.** A repeat's remittance was compared byte for byte, and the number is only a label.

**Fix.** From version 3 the ids are compared without it.

**Test.** `TestARepeatMayLabelItsSaleOrItsHoldWithAnotherTill`.

**Cost.** A rule of version 3.
