# A cluster that was passed over was not listed

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** One shard's only backup had decayed, so an earlier cluster's point was used. The other shard's 20 payments were in the place, and not in `later.jsonl`.

**Cause.** A cluster with no whole point was dropped, with all its logs.

**Fix.** Each of its shards is listed, as far as its backups and logs can be read. So it is for `--until` a time before the last restore. The report names a shard that has no sound backup, whose logs cannot be applied.

**Test.** `TestALaterClusterThatIsPassedOverIsListedWithItsCancels`.

**Cost.** That cluster's logs are replayed too.
