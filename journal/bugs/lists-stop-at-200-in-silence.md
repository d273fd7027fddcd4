# Two lists stopped at 200 for each shard, and did not say so

**Kind:** success that was not earned. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `payment pending --authorised-by` and `evidence` exited with 0, though a shard had more than they listed. An operator could so miss what a thief had authorised.

**Cause.** A survey gives at most 200 of each list, and does not say whether there are more.

**Fix.** If a shard gives 200, both commands print what they have, name the shard, and exit with 1. Plain `payment pending` is only meant to show the most urgent, and is unchanged.

**Test.** `TestAListOfAuthorisationsThatMayBeCutShortFails` and `TestAListOfEvidenceThatMayBeCutShortFails`.

**Tried and dropped.** On paper: pages, which would change the shard and the API.

**Cost.** A whole list of exactly 200 fails too. Evidence is not cleared, so once a shard has that much, `evidence` always exits with 1.
