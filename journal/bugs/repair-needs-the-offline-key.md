# Replacing a dead machine needed the authority's offline key

**Kind:** other promise. **State:** fixed. **Found by:** a review before version 4.

**How it showed.** With `authority/` offline, as the deployment guide advises, `machine remove` failed to read the key in 3 runs of 3. So did `move --shard` and the plans of `machine remove`, `machine spread` and `grow`. The shards stayed a replica short until the key was back.

**Cause.** Opening the cluster's folder loaded the key, even for a command that signs nothing. Commands also took turns by locking the authority's folder.

**Fix.** Those commands open the folder without the authority, and all take turns by locking `servers/`.

**Test.** `TestASpareTakesADeadServersPlaceWithTheAuthorityOffline`.

**Cost.** A command of an earlier release does not wait for one of this release, in the same folder.
