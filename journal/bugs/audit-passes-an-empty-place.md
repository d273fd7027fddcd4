# A full audit passed while a place of the archive was empty

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** One of two places lost everything, and was given a new name, as the runbook says. `audit --full` passed, though history then had one copy. An operator who trusted that, and gave up the other place, lost it all.

**Cause.** The audit read only the copies that had been logged. Nothing had been logged in the new place.

**Fix.** It asks about every place in the cluster file, and fails for one that lacks an archived segment. The replicas fill that one at once, and do not wait for the scrub.

**Test.** `TestAFullAuditFailsUntilANewPlaceIsFilled`.

**Cost.** After a place is added, full audits fail until it has all of history. `status` still does not say how far that has come.
