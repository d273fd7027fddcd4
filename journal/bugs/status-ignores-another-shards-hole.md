# `status` could name a point that lay in another shard's hole

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester, by reading.

**How it showed.** Only in a test. One shard's logs have a hole, and another stops shipping within it. Once the first had taken a new backup, the second's end passed for the newest point. No cut exists after the hole's start.

**Cause.** Each shard reported how far it could be restored alone.

**Fix.** A shard whose new base lies well beyond its last reported point reports no later one until the place has a cut with that base.

**Test.** `TestABaseAfterAHoleCountsOnlyOnceEveryShardReachesIt`.

**Cost.** Until then, each of its surveys lists every shard's logs.
