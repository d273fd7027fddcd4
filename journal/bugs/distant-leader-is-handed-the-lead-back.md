# A distant leader was replaced, and handed the lead back, again and again

**Kind:** needless elections. **State:** fixed. **Found by:** a tester of the fix for [leader-behind-a-narrow-link-stays](leader-behind-a-narrow-link-stays.md), which had caused it.

**How it showed.** Both followers were drained, and their round trips to the leader took 1.2 s. An idle shard had 17 new terms in 110 s, against none before that fix. No payment failed.

**Cause.** A follower replaced the distant leader, and then, being drained, handed over to the only willing replica.

**Fix.** A replica that would be replaced for its distance is no successor.

**Test.** `TestADrainedLeaderDoesNotHandOverToADistantReplica`, in the simulator.

**Cost.** A drained replica leads for as long as the only willing one is that far away.
