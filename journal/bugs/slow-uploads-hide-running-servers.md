# `recover` replaced a running cluster whose uploads were slow

**Kind:** lost data (P876). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The doors were out of the operator's reach, and each log took 5 s to upload. `recover`, with no `--stopped`, marked the cluster, and lost the payments that had yet to be shipped.

**Cause.** A shard has one upload at a time, so its logs came every 5 s. The watch took 2 s without one for proof that the servers had stopped.

**Fix.** It waits for twice the time that a shard's last two logs each cover. That misses uploads which have only just slowed. So if the place's silence is the only evidence, it waits for 16 s, which outlasts the 10 s for which a server waits for an answer.

**What is left.** Servers that cannot reach the place at all [look like dead ones](old-cluster-still-serves.md).

**Test.** `TestAWatchOutlastsSlowUploads`.

**Cost.** A restore takes 14 s longer if old doors [may be cut off](refused-doors-hide-slow-uploads.md), unless `--stopped` is given.
