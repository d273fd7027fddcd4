# `status` succeeded while a whole shard was dead

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Without the cluster's folder, and with the last shard down, it said "1 of 1 shards have a leader". `acts`, `evidence`, `payment pending` and the console left that shard out too.

**Cause.** The number of shards was guessed from the servers that answered.

**Fix.** `Describe` gives the number of shards and every address, and the commands and the console go by those. If no server answers, the lists fail.

**Test.** `TestADeadLastShardIsNotLeftOutInSilence`.

**Cost.** Two more fields in `ServerState`.
