# A restored cluster can contradict what it has lost

**Kind:** lost data, and wrong answers (P1, P10, P24). **State:** partly fixed. **Found by:** a reader of the manual's limits.

**How it showed.** After a backup, an id was cancelled, and its payer paid under a new one. After a restore both committed. And `max_lease` was raised after a backup, in a server's bundle alone: the restored cluster granted a lock that was still held. Likewise an id can be given other terms, a lease ends early, and a freeze or a settled period is gone.

**Cause.** A restore has only what its backup, the shipped logs, the surviving disks and the cluster's folder have.

**Fix.** From version 4, [the answers that a log or a disk has recorded bind](../recorded-answers.md). A cluster that ships its logs grants by a raised `max_lease` only once that is shipped, and a restore waits out the longest that it read.

**What is left.** Answers of which nothing that was given to the restore has a record: the last second or two while the place is up, and all since the backup if there is no place. A recorded freeze or settled period is listed, and not repeated. The proof does not cover that.

**Why no system can mend that.** Assume that an answer does not wait for the place (P121), and that a confirmed payment can be made again under its id (P111).
Take two runs that are alike up to the last surviving record. In one the id is then paid, and in the other it is cancelled. The restored cluster is the same in both. It must let the id commit in the first, so it does in the second. Other terms, a freeze and a settled period are the same case.
For leases, assume that a cluster with no place may raise `max_lease`, and that a restored one grants at some time. A run in which the limit was raised beyond that time leaves the same backup and folder as one in which it was not.

**Test.** `TestARecordedAbortBinds`, `TestARecordedAbortBindsARestoreOfEachRelease` and `TestARaisedMaxLeaseCountsOnceItIsShipped`. For what is left, the [scripts](../../internal/lab/bugs/README.md) `restore-forgets-answers` and `restore-forgets-a-longer-lease`, which are expected to fail.

**Tried and dropped.** On paper: refusing every id from the lost time. No confirmed payment could then be made again under its own id, and each would risk being paid twice under a new one.

**Cost.** None.

**A second attempt on the proof,** on paper. It holds. Demanding a receipt with every id from the lost time would refuse the cancelled one, but also a payment whose receipt was never fetched, against P111.
