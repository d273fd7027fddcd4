# At a point from before version 4, a debit that waited for a lock committed though it was recorded as aborted

**Kind:** wrong answer (P1, P24). **State:** fixed. **Found by:** a developer, as what was left of [restore-forgets-answers](restore-forgets-answers.md).

**How it showed.** A debit waited for a lock on the shard that coordinates its payment. Its payer then cancelled it. The cluster was restored to the earlier point, and started before the payment's deadline. It committed.

**Cause.** A restore ends every lock, so the shard's first entry prepared the debit. Only version 4 parks a payment until the activation, and the point runs under its own version's rules until then.

**Fix.** A restore already writes a row that says whose rules hold for the ids that it lost. If the point is from before version 4 and a debit waits in it, that row now asks for parking. No earlier release wrote that value, so their logs apply as they did.

**Cost.** An earlier release does not park. If it applies the entries of such a shard from before its activation, and the payment's deadline had not passed, it reports that it has diverged. So all the servers of a restore should have one release. Every other point gets the rows that it did.

**Test.** `TestARecordedAbortBindsADebitThatWaitedAtAnEarlierPoint`, for each released version, and `TestARestoreParksADebitThatWaitedAtAnEarlierPoint` for the rows that a server restores.

**An attempt that failed.** No released rule may change, and every entry ends the leases that are due, so a leader cannot hold that back. It can say that its log stalled, which stops the leases' clock. We had the first entry claim a stall long enough to put that clock before the restored leases' end, and ran it on shards of each version.

| Version | Result |
|---|---|
| 1 and 2 | The payment commits as before, since their entries have no such field |
| 3, then upgraded by the activation | It stays pending, and the recorded abort binds |
| 3, activated with `--keep-version` | **A payment that is fenced by the lost cluster's token commits,** if no time has counted since. Without the stall it is refused as stale |

So it mends one version of three, by making ended leases current again, and rests exclusion on the clock moving before the first call. We dropped it.

| Weighed on paper | Why not |
|---|---|
| The leader logs nothing until those deadlines have passed | The shard has no leader for up to five minutes, even in a restore days later. Each such payment that did commit is then `lost` for good |
| The restore brings those deadlines forward in the rows | The same loss. It must also rewrite open payments in three released formats, as it streams them |
| The first entry upgrades the shard | It takes away the way back to the earlier release, which is the operator's to give up |
| The activation names the id | It mends nothing, and needs a new answer from the shard, or a question for each of millions of listed ids |
