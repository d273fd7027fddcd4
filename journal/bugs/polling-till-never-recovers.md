# A till that polled for status starved its own payments

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** After a brief outage, most of a till's payments never left the client, for as long as its screens went on polling.

**Cause.** Reads and proposals waited in one queue, and the newest went first. A held payment was passed over by its own polls.

**Fix.** New work ranks above reads. No rank is passed over more than eight times running, so reads are not starved in turn.

**Test.** `window.txt` in `internal/clientcore/testdata`.

**Cost.** While the window is full, reads get a ninth of it. Within new work the newest still goes first in an overload, since the oldest first would lose its goodput.
