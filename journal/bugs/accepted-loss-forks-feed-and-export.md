# After an accepted loss, feeds skipped new payments and an export gave the lost ones

**Kind:** wrong answer (P47 to P49, P60). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A shard accepted the loss of 1,285 payments that had been read and archived, and 504 more committed. A feed from the stored cursor gave none of the 504, and no error. `tollgate export` gave all 1,285 and none of the 504.

**Cause.** The lost postings' and segments' numbers were given to others, as after a restore. But only a restore began a new life, which is what cursors and the archive's names tell histories apart by.

**A first fix, since removed.** Each leader logs its term in its first entry. If that has leapt, and no restore explains it, the shard begins a life. Its name is the last one's plus 1000, since no generation can be taken without the cluster's folder. Cursors from the lost time are refused as `lost`, and earlier ones go on. New segments carry the life's name, and each server marks the archive with it and with the last sealed segment, so an export follows the right chain before there is a new one. Other shards' leaders see the leap too, and forget which of that shard's accounts exist: a credit that skipped its prepare for a lost account would have stopped every replica.

**What that left.** If the disk that survives a second loss is from before the first, both lives get the same name. After fifteen losses with no restore there is no name left. A credit that was already on its way to a lost account [has its own entry](credit-to-a-lost-account-stops-the-shard.md).

**Tried and dropped.** On paper: refusing a cursor beyond the last posting, which lasts only until new postings pass it. And naming the life by its term: a cursor has 14 bits for the name, and the archive must put names in order.

**Fix.** No shard accepts a loss any more. [A salvage](../salvage.md) takes all shards back together, as a new cluster. Each life is named by a generation from the cluster's folder, which no disk can forget. The test recovers twice from the same old disks.

**Test.** `TestASalvageGivesNoTokenAndNoCursorTwice`.

**Cost.** The whole cluster stops for a recovery, and healthy shards may go back too.
