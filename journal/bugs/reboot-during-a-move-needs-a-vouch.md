# With no witnesses, one reboot during a move needed a vouch

**Kind:** hang (P22, P147). **State:** fixed. **Found by:** a tester of the fix for moves.

**How it showed.** Another replica rebooted before the moved one had rejoined. No disk was lost, but the shard waited for an operator. No release had this.

**Cause.** The new folder counts as lost, so [the rebooted disk was doubted](old-disk-then-lost-disk.md). A wait for a vouch did not make the moved replica fetch its leftover.

**Fix.** It does now, by `rejoin.Verdict.Stuck`.

**Test.** `TestAShardOutlivesADiskThatIsLostDuringAMove`.

**Cost.** If both other replicas reboot during a move, a shard with no witnesses still needs a vouch for each: no sound replica can show that the move never ended.
