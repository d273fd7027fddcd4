# A till that may only receive can throw away its member's authorisations

**Kind:** security. docs/api.md admits it, under "Confining a terminal". **State:** fixed. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** none in its letter. P83 and P85 name only debits, leases and settings.
**Takes:** a stolen till that is confined to receiving, and is not yet suspended.

**How it showed.** Expected: it cannot give away what another terminal was authorised to take.
Got: the desk has two holds of 500.00. The till voids one, and captures the other for 0.01. The desk's captures then fail, and the hotel has 0.01 of 1,000.00. The desk is told that "its proposer cancelled it".

**Cause.** `CheckEnding` (internal/shard/commit/controls.go:77) stops only a suspended terminal. `checkStandIn` (line 25) judges a capture by the proposer's debits, and a sale has none.

**Fix.** From version 4 a terminal with any restriction may void, raise or capture in part only what it proposed (`checkGivingUp`). It may still capture all that is left of another's hold.
A raise is included, since the till would be its proposer, and could void that. So is a further capture of a part, after which the desk's own capture would be refused, and any payment whose proposer votes later.

**Cost.** A warehouse's restricted till can no longer capture the desk's holds parcel by parcel. It must propose them, or be unrestricted.

**Test.** `TestAConfinedTillGivesUpNoHoldOfAnotherTerminal` and `TestAConfinedTillDoesAsItLikesWithItsOwnHolds`.
