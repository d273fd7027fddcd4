# `grow` split shards during an unfinished upgrade

**Kind:** promise (P447). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** With the new release on some or all servers, and before `upgrade finish`, it went ahead. No harm was seen. On a restored cluster it listed the new shards, which cannot be undone, before it waited for `close-gap`.

**Cause.** It asked only that the cluster be past version 1.

**Fix.** Before it lists any shard, it waits for a restore to be finished, and refuses unless every shard is at the newest version that any server has. A run whose shards are listed already goes on.

**Test.** `TestNoShardIsListedDuringAnUpgradeOrARestore`.

**Cost.** A cluster that keeps its way back to the earlier release cannot grow.
