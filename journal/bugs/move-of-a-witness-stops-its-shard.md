# While a site was down, the move of a witness stopped its shard

**Kind:** hang (P117, P147). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** The old witness stopped, and the new one never began. Two replicas and one witness are no quorum, and the move back was refused.

**Cause.** `move` counted only replicas. And a new witness wanted word from every server that any witness of the shard had ever left, even a removed one.

**Fix.** A move is refused unless a quorum stays, counting only witnesses that have begun. A server lists only those as `witnessed`. A new witness asks only about its own place, and takes the word of any replica or predecessor that has seen an earlier move complete. That also lets one begin again after losing its disk.

**Test.** `TestALostSiteIsReplacedAndNoMoveStopsAShardMeanwhile`, `TestAMovedWitnessThatLosesItsDiskBeginsAgainWhileAReplicaIsDown`.

**Tried and dropped.** On paper: counting a removed server as having followed. It may still run.

**Cost.** While a site is down, no live witness can be moved until the site's replica has been.
