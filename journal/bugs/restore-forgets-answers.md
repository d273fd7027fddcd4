# A restored cluster can contradict what it has lost

**Kind:** lost data, and wrong answers (P1, P10, P24). **State:** partly fixed. **Found by:** a reader of the manual's limits.

**How it showed.** After a backup, an id was cancelled, and its payer paid under a new one. After a restore both committed. And `max_lease` was raised after a backup, in a server's bundle alone: the restored cluster granted a lock that was still held. Likewise an id can be given other terms, a lease ends early, and a freeze or a settled period is gone.

**Cause.** A restore has only what its backup, the shipped logs, the surviving disks and the cluster's folder have.

**Fix.** From version 4, [the answers that a log or a disk has recorded bind](../recorded-answers.md). A cluster that ships its logs grants by a raised `max_lease` only once that is shipped, and a restore waits out the longest that it read.

**What is left.** Answers of which nothing that was given to the restore has a record: the last second or two while the place is up, and all since the backup if there is no place. A point from before `upgrade finish` runs under its own version's rules until the activation upgrades it. So one kind of payment can commit there though it is recorded as aborted: [see below](#a-debit-that-waited-at-an-earlier-point). A recorded freeze or settled period is listed, and not repeated. The proof does not cover those two.

**Why no system can mend that.** Assume that an answer does not wait for the place (P121), and that a confirmed payment can be made again under its id (P111).
Take two runs that are alike up to the last surviving record. In one the id is then paid, and in the other it is cancelled. The restored cluster is the same in both. It must let the id commit in the first, so it does in the second. Other terms, a freeze and a settled period are the same case.
For leases, assume that a cluster with no place may raise `max_lease`, and that a restored one grants at some time. A run in which the limit was raised beyond that time leaves the same backup and folder as one in which it was not.

**Test.** `TestARecordedAbortBinds`, `TestARecordedAbortBindsARestoreOfEachRelease` and `TestARaisedMaxLeaseCountsOnceItIsShipped`. For what is left, the [scripts](../../internal/lab/bugs/README.md) `restore-forgets-answers` and `restore-forgets-a-longer-lease`, which are expected to fail.

**Tried and dropped.** On paper: refusing every id from the lost time. No confirmed payment could then be made again under its own id, and each would risk being paid twice under a new one.

**Cost.** None.

**A second attempt on the proof,** on paper. It holds. Demanding a receipt with every id from the lost time would refuse the cancelled one, but also a payment whose receipt was never fetched, against P111.

## A debit that waited at an earlier point

This was thought to be any payment whose last prepare was on its way. It is narrower, since a restored shard uses no link until its activation, at any version (`TestARestoredShardUsesNoLinkUntilItIsActivated`). All of these must hold:

- The point is from before version 4.
- A debit there waits for a lock on the shard that coordinates its payment, which lacks nothing else.
- The restored shard logs its first entry before that payment's deadline. That is 10 s from its start by default, and at most `max_vote_timeout`.

The restore has ended the lock, so that entry prepares the debit and commits. The activation then finds the id final, and does not name it. After the deadline the payment aborts as `lost`.

**Test.** `TestARecordedAbortBindsADebitThatWaitedAtAnEarlierPoint` is expected to fail. `TestADebitThatWaitedForALockWaitsForTheRecordedAborts` and `TestADebitThatWaitedAtAnEarlierPointAbortsOnceItsDeadlineHasPassed` show its bounds.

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
