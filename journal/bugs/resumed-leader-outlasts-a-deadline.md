# After a leader was resumed from a snapshot, a payment was decided late

**Kind:** hang. **State:** open. **Found by:** a fresh seed of the simulator, 501799622000633. It has not been shown on real processes.

**How it shows.** A leader's machine was resumed with its memory, and its shard noticed the fork. A payment was still undecided 5 s after its deadline, though majorities had been sound for as long.

**Cause.** Not traced.

**Test.** `TestAShardWhoseLeaderWasResumedDecidesInTime` is expected to fail. It is that seed, so it needs a story before the node changes.
