# A door that missed a split gave empty feeds, and said that it was ready

**Kind:** wrong answer (P47, P48, P146). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** A door was down during `grow`, and came back with its old cluster file. It told a member that had been paid on a new shard that there were no postings.

**Cause.** It waited on only the shards that its file listed, though the other servers had told it of more.

**Fix.** While `peer.Mesh.Unlisted` counts any, the router refuses every call in its own name, lets no feed wait, and calls itself isolated, so that terminals are sent away. The probes fail, and `status` says which file to copy.

**Test.** `TestADoorThatMissedAGrowthRefusesUntilItHasTheFile`.

**Tried and dropped.** On paper: having `grow` wait for every door. One can still come back from an old image.

**Cost.** Such a server answers no call until it has the file, even for a shard that did not split.
