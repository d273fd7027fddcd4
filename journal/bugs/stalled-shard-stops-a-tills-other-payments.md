# While one shard's disks stalled, a till's payments on a sound shard stopped too

**Kind:** hang (a fault spreads). **State:** fixed. **Found by:** a tester of the doors.

**How it showed.** About 13 s after two followers' disks stalled, their shard refused the till as `quota`, and most of its payments on the other shard took over 2 s.

**Cause.** Each repeat of a payment that had not been applied paid another deposit, and none came back. The refusals were marked, which shut the caller's one window. The door saw a live leader, and so did not set those calls apart.

**Fix.** A leader that has applied nothing for 2 s, while an entry waits, refuses members' new work as `unavailable`, with no deposit and no mark. Doors give the shard's payments their window for stranded calls while its majority needs a disk that has taken 300 ms over a write.

**Test.** `TestRepeatsCostNoDepositWhileTheLogHasStalled` and `TestAShardsDisksStallOnceNoMajorityCanWrite`.

**Cost.** Where every round of the log takes over 2 s, some attempts are refused and must be repeated.
