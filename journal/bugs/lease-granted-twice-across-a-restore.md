# A restored cluster granted a lease while the lost one's was still good

**Kind:** wrong answer. **State:** partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md). **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L6. Just after a restore, an account was granted while its old holder's client was still certain of its lease. That breaks Exclusion.

**Cause.** A restore ended every lease in the rows. Holders count by their own clocks, and nobody can tell them.

**Fix.** Activation carries the longest lease that an earlier life can have granted: the largest `max_lease` in the backup and in the folders since. A shard grants nothing for that much lease time. A try is refused as `busy`, and any other request as `quota`, which clients repeat.

**Test.** `TestNoLeaseIsGrantedUntilThoseOfTheLostLifeHaveEnded` and `TestARestoredClusterWaitsOutTheLostOnesLeases`. The drill `backup-restore` checks it too.

**Cost.** No leases for `max_lease`, a minute by default, after a restore is activated, and the drill takes that much longer. Those who ask meanwhile have no place in a queue. A `max_lease` that was raised after the backup, and is in no folder's cluster file, is not allowed for.
