# A fork, and then a blackout, stopped a shard

**Kind:** hang. **State:** fixed. **Found by:** the simulator, with seed 500236062000157 at `b4823e64`.

**How it showed.** A leader was resumed from a snapshot of its memory, and reached only the follower that had missed its last entries. It gave that one other entries in their place.
Before it met the third replica, every server lost power. They all came back, and the shard elected nobody. Nothing was lost, and its calls were refused.

**Cause.** The third replica had the longest log, so the other two took its end as their recovery point, and did not campaign. It could not count their votes, since their logs forked from its own.

**Fix.** A candidate that gets a forked vote shows the voter its own entry at that log's end. If most witnesses have records, and their floors are in the voter's log, the other side was never confirmed by them. The voter then leaves that log out of its recovery point, as it does one that is out of reach.
The election needs the same quorum as ever. No format changes, and an earlier release ignores the message.

**Test.** `TestAShardWhoseLogForkedJustBeforeABlackoutGoesOn`, with three and five replicas, and either side the longer or the witnessed one. Seed 500000192527308 fails at `4b30034b`, and passes there with this fix alone.
The model has the rule. Its search with a fork and a reboot, `FIRST=RESUMED SECOND=TRUE_DISK LED=0 ENTRIES=2 CANDIDATES=2 EARLY_COPY`, was stopped after 40 minutes with no error, and so proves nothing.

**Tried and dropped.** On paper: counting the forked votes whenever the witnesses back the candidate. Of five replicas, four may have confirmed the shorter side by themselves.

**Cost.** One message for each forked vote. A shard with no witnesses still stops, since either side may have been confirmed: that is [machine-restored-with-its-memory](machine-restored-with-its-memory.md).
