# A payer's late no wiped out a sale's refunds from the first release

**Kind:** wrong answer. **State:** fixed, from version 4. **Found by:** a tester of upgrades.

**How it showed.** A sale of 30.00 was refunded under the first release. After the upgrade its payer, who had said yes, voted no. A second full refund then committed.

**Cause.** A sale was recounted only if its row was encoded in version 1. The contradiction is saved in that row, which was so written again in the present version.

**Fix.** [Version 4 goes by the time of the sale's id](refunds-before-upgrade-uncounted.md), which no rewriting changes. That also covers a no that was cast in version 2 or 3. The row's version can now only add a recount. A cluster has the fault until its upgrade is finished.

**Elsewhere.** One other rule reads a meaning into a row's version: `Shard.versionOfAct`, which finds when version 1 ended. An operator's act is written once. The other branches on a version in `Fields` methods only give absent fields their old meaning, and store that when they write.

**Test.** `TestALateNoLeavesASaleOfVersion1ToBeRecounted`.

**Cost.** That of the recount.
