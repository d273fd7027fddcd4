# A healthy shard's witnesses lack its last 100 ms

**Kind:** lost data. **State:** open. **Found by:** a reader of the fix for [all-disks-old-serves-stale](all-disks-old-serves-stale.md), of which it is what is left.

**How it shows.** A payment is confirmed. All of its shard's disks then go back, before the witnesses have been told. The shard runs without it.

**Cause.** An entry that every replica has is settled without the witnesses, which are told every 100 ms.

**Not yet tried.** Waiting for the witnesses whenever they are in reach. That needs the model first, and must not let one dead shard stop another.

**Test.** `TestAShardWhoseDisksAllGoBackJustAfterAPaymentRefusesToRun`, which is expected to fail.
