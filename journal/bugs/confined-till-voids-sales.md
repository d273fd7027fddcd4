# A till that may only receive can throw away its member's authorisations

**Kind:** security. docs/api.md admits it, under "Confining a terminal". **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** none in its letter. P83 and P85 name only debits, leases and settings.
**Takes:** a stolen till that is confined to receiving, and is not yet suspended.

**How it showed.** Expected: it cannot give away what another terminal was authorised to take.
Got: the desk has two holds of 500.00. The till voids one, and captures the other for 0.01. The desk's captures then fail, and the hotel has 0.01 of 1,000.00. The desk is told that "its proposer cancelled it".

**Cause.** `CheckEnding` (internal/shard/commit/controls.go:77) stops only a suspended terminal. `checkStandIn` (line 25) judges a capture by the proposer's debits, and a sale has none.

**A fix to try:** let a terminal with any restriction void, or capture in part, only the holds that it proposed.

**Test.** [Its script](../../internal/lab/bugs/testdata/confined-till-voids-sales/run) is expected to fail. Its finder saw it in 3 of 3. The control, a suspended till, passed 2 of 2.
