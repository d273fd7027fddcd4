# One member could keep the others' receipts from being signed

Lead L22.

**Kind:** security. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** In the test, a member's one receipt waited behind all 50 of another's. One that waits 1.9 s is refused.

**Cause.** A door signs on one core, and its queue was first come, first served.

**Fix.** Only one receipt of each member is in that queue. The rest wait in their member's own.

**Test.** `TestMembersTakeTurnsAtSigning`.

**Cost.** None.
