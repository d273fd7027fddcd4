# A fork that costs two logs leaves its shard waiting for a vouch

**Kind:** hang. **State:** open, but only if the resumed leader restarts. **Found by:** the simulator, in 4 of 1,300 fresh seeds that forget.

**How it showed.** A resumed leader and the follower that took its side both dropped their tails. One witness had lost its disk, and another had rebooted. The third replica had every entry, but the shard waited for a vouch of it, which `status` named. It lost nothing.

**Cause.** The leader counted as a lost disk and its follower as unproven. So the rejoiners suspected that the follower and the rebooted witness were both old copies. Only a leader can prove a witness, and there could be none without them.

**Fix.** The budget has a resumed machine *instead of* old copies. A report now names the last term in which its process led. If that replica is lost, and every other lost one was beaten in that term, it was resumed and has not caught up.
Once every voter has answered, the rejoiner then suspects as few old copies as when no disk is lost. It still suspects any one voter, and still needs a log that reaches the floors.

| Option | Why not |
|---|---|
| Let the simulated operator vouch | It was tried, and those seeds passed. A second reader found it less strict, and the wait was not needed |
| Take any beaten replica as proof of a resumption | Its disk may be an old copy, from a fork that healed long ago |
| Take the leader's term from its disk | So may that. The model loses an entry if any lost disk passes for a resumption (`ANY_LOSS_IS_A_RESUMPTION`) |
| Count a beaten replica as sound, if it was so before | It misses a follower that had rebooted, which the test has |
| Let a beaten replica drop its tail without rejoining | A larger change: its earlier acknowledgements would still count |

**Test.** `TestAShardNeedsNoVouchAfterAForkThatCostsMostLogs`, with three replicas and five, failed in all four cases on three streams before the fix. The planted bug `any-loss-is-a-resumption`, and two searches of `witness.pml`, guard the other side.

**Cost.** Some slack beyond the budget. A resumed leader, a witness on an old disk and a blank one, all at once, used to wait. By reading, they can now go on without an entry that only they and a beaten follower had.

**What is left.** If the leader restarts before the shard has healed, its disk may be such a copy, and the shard waits for the vouch as after two lost disks. The simulator's scenes do not restart it beside a blank witness.

**An older gap, also beyond the budget.** A trial that widened the exhaustive test, and was not kept, showed that `reachesFloors` can drop a confirmed entry. That needs a fork in the entry's term, an old copy of the beaten replica, an old witness and two empty disks at once. It is unchanged.
