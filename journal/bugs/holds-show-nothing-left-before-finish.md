# Until an upgrade was finished, every hold was listed with nothing left

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of upgrades.

**How it showed.** At version 1, `tollgate hold list` showed 0.00 left of an untouched hold of 80.00.

**Cause.** Version 1 does not encode `Undrawn`, so it was lost between the leader and the door.

**Fix.** Version 1 has no draws, so decoding an authorised payment at that version gives it its whole debit.

**Test.** `TestAHoldOfVersion1HasAllOfItsDebitLeft`.

**Cost.** None.
