# A question for a shard that had just been born was refused as malformed

**Kind:** other promise. **State:** fixed. **Found by:** a tester of growth, as a lead.

**How it showed.** During a split, `payment pending` once failed with "there is no shard".

**Cause.** The command had its count of shards from one server, and asked a door that had yet to hear of the birth.

**Fix.** A shard that the cluster file lists, and that is unborn, is `unavailable`. So clients ask again.

**Test.** `TestAShardThatIsListedAndUnbornIsUnavailable`.

**Cost.** None.
