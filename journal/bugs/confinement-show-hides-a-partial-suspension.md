# confinement show called a member suspended when a shard had missed that

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the controls.

**How it showed.** It said so with no warning, and the till's next payment committed.

**Cause.** It ignored `partial` in the member's confinement.

**Fix.** It says that the change did not reach every shard, and names the shards that either read missed.

**Test.** `TestASuspensionThatMissedAShardIsNotShownAsWhole` in `cmd/tollgate`.

**Cost.** None.
