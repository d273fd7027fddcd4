# After an accepted loss, some things end only with a restore

**Kind:** stall. **State:** partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md). **Found by:** a tester of the fixes for [stopped-link-restarts-at-an-election](stopped-link-restarts-at-an-election.md) and [accepted-loss-readmits-the-revoked](accepted-loss-readmits-the-revoked.md).

**How it showed.** In three ways, each after `vouch --accept-loss`.

1. A payment was decided before its link was found to have stopped. It kept its debit, and a minute later its payer was still told `unavailable`.
2. The loss forgot the close of a period. The link stopped, closing the period again did not help, and the shard never settled it. So `GetSettlement` has no figures for it.
3. The loss forgot a restore's activation. The shard served nothing, and `tollgate activate` asked for another restore.

**Cause.** The first two are one: a link whose ends remember different messages stays stopped, and decisions and a period's markers go only by links. So do the answers to a closing, which [a loss repeats](closed-account-credited-after-a-loss.md), so such an account never becomes closed. In the third, the shard cannot be told from one that was [restored again without the others](restore-misses-a-shard.md), which must not be activated.

**Tried and dropped.** All on paper. Aborting the payment: its decision is final, and a third shard may have posted it. Having a new leader wait for each link before it decides: the other shard can still lose its disks just after. Starting the link again from where it is: the lost messages have left the outbox, so payments would stay split with no alarm, and a period's figures would be wrong. Activating the one shard: it lacks all that the others have done with it since the restore.

**Fix.** No shard accepts a loss any more. [A salvage](../salvage.md) takes all shards back together, as a new cluster. No link is left stopped, so payments end, accounts close and periods settle. All shards are activated together, as `TestAShardThatMissedItsActivationCanBeSalvaged` shows.

**Test.** `TestShardsWhoseLinksDisagreeGoBackTogetherAndWorkAgain`.

**Cost.** The whole cluster stops for a recovery, and healthy shards may go back too.
