# A copy over one replica's folder wiped the ring of all the others

**Kind:** data loss. **State:** fixed, for copies of a stopped server. **Found by:** a reading of the code, and then on real processes. It was in no release.

**How it showed.** Three servers had four shards each. After a blackout, an old copy of shard 0's folder was written over it on each, with `cp -r`. The other shards' logs lost what had been synced only in [the ring](../one-log.md), were set aside as damaged, and did not serve again.

**Cause.** Every ring was named `ring`. So the copy's was written through the hard link, into the file that all the server's logs share. `cp -a` did no harm, since it first removes a file that has other links.

**Fix.** Each ring has a random name, and a log reads all that its folder has. A copy from an earlier process then adds a file, and overwrites none.

**Test.** `TestACopyOverOneShardsFoldersCostsTheOtherShardsNothing`.

**What is left.** A copy that was taken while the same process ran has the same name, and so can still do this, as can shredding one replica's folder between a power cut and the next start. Neither was run. Remove a folder before putting a copy back.
