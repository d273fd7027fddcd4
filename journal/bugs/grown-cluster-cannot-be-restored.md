# After a grow, most points could not be restored

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** `recover` failed with "malformed encoding" whenever a shard of a grown cluster had a backup beyond the cut.

**Cause.** The export from rows took every key after a segment's payments for an act. A segment that is begun after a split keeps its lineage there.

**Fix.** That row is passed over.

**Test.** `TestHoldsFromBeforeASplitAreExportedFromTheLogsOrTheRows`.

**Tried and dropped.** On paper: going on after any failed export. An empty list of acts lets the terminals in.

**Cost.** None.
