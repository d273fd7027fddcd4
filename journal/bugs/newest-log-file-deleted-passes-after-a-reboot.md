# After a reboot, a replica that had lost its newest log file passed for a true disk

**Kind:** lost data (P21). **State:** fixed. **Found by:** a tester of the fixes for disks.

**How it showed.** Two replicas of a shard with no witnesses lost their newest `*.log`, and rebooted. The shard ran, and 152.00 was 102.00.

**Cause.** Rows that were ahead of their log were always taken for a snapshot that had just been installed.

**Fix.** An install keeps the file `INSTALLING` until the log has followed. Without that, such rows show that the log has lost its end, and the disk counts as lost. A log that has lost only what came after the last flush leaves no such sign. It is an old copy of the disk, and [is treated as one](../../docs/protocol.md#rejoining).

**Test.** `TestALogThatIsBehindItsRowsSaysSoAtEveryStart`, `TestAPowerCutDuringAnInstallIsNoLoss`.

**Cost.** Two more syncs for each snapshot. A folder that an earlier release left in the middle of an install counts as lost.
