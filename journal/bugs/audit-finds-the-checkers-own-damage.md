# The outside checker blamed an audit for finding damage that the checker had done

**Kind:** a test that was wrong. **State:** fixed. **Found by:** a tester of the promises.

**How it showed.** With seed 251, P107 and P58 were called broken. The fault `bad-segment` spoilt a trailer on server 2, which started again at 45.879 s. A full audit from 45.946 to 46.582 s said that segment 8 on server 2
had a bad trailer, and nothing else. No later audit found a difference, nor did the full one at the end.

**Cause.** The checker took every difference for a breach, though P107 speaks of a sound cluster. It counted on the replica checking the trailer as it started. A replica does that for the files that are not archived.
It learns of damage to an archived one when a read fails, and then replaces or drops it. Here the audit was the first to read it.

**Fix.** The record has the server, the segment and the time of each damage. An audit is excused if each of its differences says that such a file is damaged. Each damage excuses one audit, since the replica must then mend it.
The audit must still be complete in calm weather, and the last one is excused nothing. [The page on history](../../internal/node/history/README.md#copying-and-mending) now says how archived files are mended.

**Test.** `TestAnAuditMayFindOnlyTheDamageThatAFaultDidAndOnlyOnce` has three audits that are excused and eleven planted breaches. The record of seed 251 does not name the segment. With that added by hand, P58 and P107 hold.
In a run with `-seed 251 -faults bad-segment`, two audits found such damage and were excused, and no promise broke.

**Cost.** None.
