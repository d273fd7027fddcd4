# A restored cluster can contradict what it has lost

**Kind:** lost data, and wrong answers (P1, P10, P24). **State:** open. **Found by:** a reader of the manual's limits.

**How it showed.** After a backup, an id was cancelled, and its payer paid under a new one. After a restore both committed. And `max_lease` was raised after a backup, in a server's bundle alone: the restored cluster granted a lock that was still held. Likewise an id can be given other terms, a lease ends early, and a freeze or a settled period is gone.

**Cause.** A restore has only what its backup, the shipped logs, the surviving disks and the cluster's folder have.

**Fix.** None yet, and none is possible for ids. Take two runs that are alike up to the last surviving record. In one the id is then paid, and in the other it is cancelled. The restored cluster is the same in both, and must let the id commit in the first, so it does in the second. That assumes that an answer does not wait for the place of the backups, which is promised as P121. With shipped logs the lost time is about a second.
The proof does not cover the lease. Granting by a higher `max_lease` only once that has been shipped is left to try.

**Test.** The [scripts](../../internal/lab/bugs/README.md) `restore-forgets-answers` and `restore-forgets-a-longer-lease`, which are expected to fail.

**Tried and dropped.** On paper: refusing every id from the lost time. No confirmed payment could then be made again under its own id, and each would risk being paid twice under a new one.

**Cost.** None.
