# A shard's first witnesses ended the doubt about an old disk while they were blank

**Kind:** lost data (P4, P21). **State:** fixed. **Found by:** a tester of the fixes for growth.

**How it showed.** The file that gave a shard witnesses had reached all but its leader. An old disk and a lost one then made it forget five payments.

**Cause.** That leader marked nothing, so the witnesses stayed blank. But a shard with witnesses on other hosts doubted no disk.

**Fix.** A blank witness counts as silent, by [the rule for rejoining](../hidden-quorums.md).

**Test.** `TestFirstWitnessesSpeakForNoDiskUntilTheyHaveBeenMarked`.

**Cost.** Such a shard needs a vouch in that case.
