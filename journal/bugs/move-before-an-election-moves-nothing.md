# A move just after the servers start goes only to the folder

**Kind:** wrong answer. **State:** fixed. **Found by:** a fixer who ran the script of [another bug](old-disks-revive-a-moved-seat.md).

**How it showed.** Two servers were started, and `tollgate move --shard` was run at once. It exited with 0, and nothing moved. `status` then said for good that each server "has yet to follow the newest layout".

**Cause.** The command first asks whether the cluster keeps its layout, which it does from version 4. Servers that had just started did not know their version yet, and that passed for an earlier one. The move was usually refused then, for want of a leader. Since [the command outlasts an election](move-takes-a-late-answer-for-an-outage.md), it went on, and wrote only the files.

**Fix.** It asks again once the shard's replicas are in service, as `machine spread` does before each round.

**Test.** `TestAMoveAsksForTheVersionOnceTheShardIsReady`, and the script `old-disks-revive-a-moved-seat`.

**Cost.** A move asks the servers once more.
