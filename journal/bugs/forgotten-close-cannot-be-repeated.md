# A close that a shard had forgotten could not be repeated

**Kind:** hang (P71). **State:** fixed. **Found by:** a tester of the fix for [stopped-link-takes-closings](stopped-link-takes-closings.md), which had caused it.

**How it showed.** An accepted loss forgot the close of period 2, and stopped a link. The shards then differed on the open period, so no settlement could be read. Closing period 2 again would have mended that, and was refused.

**Cause.** That fix refused every close of the open period while a link was stopped.

**Fix.** The two ends of a stopped link tell each other their open periods, and a close is taken if the other end has made it.

**Test.** TestACloseThatAShardHasForgottenIsRepeatedThoughItsLinkIsStopped (removed with `--accept-loss`), in the simulator.

**Cost.** Two messages between servers have one more field.
