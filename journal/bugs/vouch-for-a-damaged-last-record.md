# A true vouch lost a payment that was in a damaged last record

**Kind:** lost data. **State:** partly fixed; the rest is [vouch-is-believed](vouch-is-believed.md). **Found by:** a tester of the core.

**How it showed.** A payment committed on A and B. A died, and B rebooted with one bit flipped in that record. B said nothing of damage, and advised `vouch`. After that, a cancel answered *aborted*.

**Cause.** Any bad last record was taken for a torn write, which was never acknowledged. Only the sync marker could tell, and a reboot takes that.

**The first release's fix.** A crash leaves zeros where it loses bytes. Each record now ends in a byte that is not zero, so one that has both its ends and no empty sector was written whole. If such a record is bad, the replica rejoins as lost, and cannot be vouched for.

**Tried and dropped.** Setting the folder aside, as for other damage. That gives up a log which lacks only one record.

**Cost.** One byte in each record. Damage that looks like a tear, such as a sector of zeros, still passes for one: nothing on the disk can tell them apart.

**The full fix.** The payment is at [the witnesses' floor](../rejoining.md). No log reaches that, so the vouch is refused, and the shard waits for the true disk. A shard with no witnesses keeps the limit.

We had two things wrong. The old test cleared eight bytes that are never read, so it failed only because a harmless vouch was taken. And the loss needed no vouch: starting the dead replica on an empty folder did the same.

**Test.** `TestADamagedLastRecordLosesNothingWithOrWithoutAVouch`.
