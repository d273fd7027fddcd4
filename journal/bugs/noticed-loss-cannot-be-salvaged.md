# Once a shard had noticed its loss, its disks could not be salvaged

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** One shard's folders all went back and ran. With no backup, three sound disks gave no ledger.

**Cause.** Only the ends of logs were tried, and any cut in which a shard knew of a loss was refused.

**Fix.** [Earlier times are tried](../salvage.md#which-cut), and only links are judged.

**Test.** `TestDisksThatNoticedTheirLossAreSalvagedWithNoBackup` and `TestAShardThatKnowsOfALossIsKeptAndClaimsNoTime`.

**Cost.** Each time that is tried replays the logs again.
