# A capture was refused if the void had overtaken the proposal

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** One gateway cancelled an id before another's proposal arrived. Every capture was then refused as `not_permitted` or `malformed`, and never told "aborted".

**Cause.** Such a record has no terms, so `CheckVote` found no seat for the payee. An expired id has the same record.

**Fix.** Any vote from the id's own member passes if the record has no legs. It is never news, so it only gets the outcome. Strangers still get `not_found`.

**Test.** `TestACaptureOfAnAuthorisationThatWasVoidedBeforeItArrivedIsAborted` in `client`.

**Cost.** None.
