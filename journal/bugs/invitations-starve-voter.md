# A stranger's open payments stopped a voter's own

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A member left 8,000 gifts to a shop open. None of the shop's own payments was sent from then on.

**Cause.** The gifts took all the door's watches for the shop. The client polled for the rest, each poll held a place in the window for a second, and polls went before new work.

**Fix.** Polls for the outcomes of votes rank last and take at most a quarter of the window. Polls for a terminal's own payments take at most half. The door shares a caller's watches out by proposing member.

**Test.** `window.txt` in `internal/clientcore/testdata`; `TestOneMembersPaymentsLeaveWatchesForAnothers` in `door`.

**Cost.** A caller may hold up to twice as many watches, if several members' payments are open. Outcomes that must be polled for come later.
