# A shard whose disks had all gone back served stale balances, though another shard had the proof

**Kind:** lost data (P1, P21, P39). **State:** fixed, for a shard that has witnesses. **Found by:** a tester's lead, and a tester of the operator's tools, as all-old-disks-serve-beside-a-stopped-link.

**How it showed.** All three of a shard's servers rebooted on copies of their disks from before a payment to another shard. The link stopped and said so, but `tollgate status` exited with 0. The shard gave the old balances, and the money was paid again: the accounts held 21000 of 20000.

**Cause.** No replica can tell such disks from true ones. A link's cursors can, but all that they did was stop the link, and neither shard was told which of them had lost the data.

**The first fix.** A leader knows that its own shard has lost data if another has applied [messages that it does not know](stopped-link-restarts-at-an-election.md), or has had acknowledgements for more than it has applied. It logs that. From then on the shard answers every member's call as `unavailable`, with the outcome unknown, and uses no link. Operators can still [look into it](forgotten-shard-confirms-operators-acts.md), and `tollgate status` says why and exits with 1, as it does for any stopped link. The true disks do not have that entry, so bringing them back ends it. So do a restore and `vouch --accept-loss`.

**The second fix.** That left the shard answering until it had heard from such a shard, and showed no loss that no link had a part in. Now its leader tells [the witnesses](../witnesses.md) how far the log has got, every 100 ms.
Replicas that reboot must hear from most witnesses, and refuse if no log reaches their floors. If the sync markers have gone back too, so that nobody rejoins, no such log can win an election.

**What is left.** Copies that lack only [what the witnesses had not been told](../../docs/protocol.md#what-witnesses-cannot-do).

**Test.** `TestAShardOfOldDisksAnswersNothingWhileTheOthersAreDown`, `TestAShardOfOldDisksRefusesUntilTheTrueOnesAreBack`, `TestAShardThatALinkShowsToBeOldAnswersNoMember` and `TestAShardRemembersThatItIsOld` in the simulator, and `TestAClusterWithAStoppedLinkIsNotServing`.

**Tried and dropped.** Keeping the proof in the leader's memory: each new leader answered until it had found out again, and every restored shard had to be exempt. On paper, having a shard that has rebooted wait for every other. One dead shard would then stop the rest after a blackout. And going only by the record of acts for an accepted loss: that record comes late, and may be lost, which would stop a shard that an operator had told to go on.

**Cost.** One number in a packet, a flag in each entry, the metric `tollgate_lost_data`, and `stopped` in `status --json`.
