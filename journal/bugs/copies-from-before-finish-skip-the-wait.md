# Disks from before `upgrade finish` do not wait for the place

**Kind:** a wrong answer, beyond the budget of faults. **State:** fixed. **Found by:** a tester of [the wait for the place](../awaiting-the-place.md).

**How it showed.** Six disks were copied under the third release. The cluster was upgraded, finished, and confirmed and shipped 20 payments.
All six machines then booted the new release on the copies, with the place away. They served: a balance of 120.00 was 100.00 again. `status` did not say that anything waited, and advised `upgrade finish`.
Both shards stopped once the place was back. With copies from after the finish, they answered nothing.

A snapshot from just before an upgrade is the old copy that an operator is likeliest to have.

**Cause.** `needsNoWord`, in `internal/node/served.go`, exempted a shard below version 4, whose servers might not understand the question. It went by the version on the very disks that are in doubt.

**Fix.** It goes by the releases that the voters run, which every packet names. Those that can read `Served` are told and asked at any version, and a shard is exempt only while a voter is known to run an earlier release.
Followers then take a note too. Otherwise an upgrade that ends with the leader could leave nobody with one.

**Cost.** If every server is stopped for the upgrade at once, none has a note, and the shards wait for the place as after a blackout. Snapshots that bring the third release's program back with them still do as that release does.

**Test.** `TestAShardWaitsForThePlaceBeforeItsUpgradeIsFinished`, and [a script](../../internal/lab/bugs/testdata/copies-from-before-finish-skip-the-wait/run).
