# Open authorisations stopped a leader timing any payment

**Kind:** broken promise (minor). **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** With 40,000 authorisations open, none of 100 payments was timed, so `tollgate slow` and the stage metrics left that shard out.

**Cause.** The tracer has 32,768 places, and refused newcomers when they were taken. An authorisation keeps its place for up to 30 days.

**Fix.** When half of the places have been filled, the half before them is forgotten. A new payment always has a place.

**Test.** `TestOpenAuthorisationsDoNotStopPaymentsBeingTimed` in `internal/node/leader`.

**Cost.** A payment may go untimed if over 16,384 later ones are open beside it.
