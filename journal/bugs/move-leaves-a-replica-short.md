# One lost disk during a move stopped the shard for good

**Kind:** hang, with confirmed payments out of reach (P4, P147). **State:** partly fixed. **Found by:** a tester of growth.

**How it showed.** A replica's old server had read the move, and its new one had not, when another replica lost its disk. The shard refused to run, though the old server's folder had every payment.

**Cause.** A moved replica begins on an empty folder, which counts as a lost disk. Nothing used the folder that it had left.

**Fix.** A moved replica whose shard refuses to run fetches that folder, its *leftover*, from the old server, and keeps the later of the two logs. `rejoin.Unite` says what it may then believe. With witnesses it stays lost, and the entries let the shard reach their floors. With none, it counts as the true disk only if a sound replica shows that no incarnation came between the two folders, and the old server's sync marker agrees with the leftover. Only the new server ever runs the replica, so the two copies never both vote.

**Test.** `TestAShardOutlivesADiskThatIsLostDuringAMove`, `TestAShardOutlivesALostDiskThoughTheNewServerRestarts`, `TestWhatALeftoverShows`.

**What is left.** With no witnesses, a reboot on top of the lost disk needs an operator. If it is the old server's, a vouch will do. If it is the new server's or the third replica's, only a salvage will: a rebooted disk may be an old copy, so nothing can show that the move never ended. Trusting the leftover anyway [lost data](stale-leftover-hides-a-lost-disk.md). `TestAShardOutlivesALostDiskThoughTheNewServerReboots` is expected to fail.

**Proof that it needs an operator.** Assume that the shard has no witnesses; that it must refuse to run if most of its disks are old or empty (P21); and that a rebooted server cannot tell its disk from an earlier copy.
Replica B moves, and A and C answer its new server. In one run, A then loses its disk and B reboots. In another, C is cut off, B catches up, and A and B confirm a payment. Then A loses its disk, and B boots from a copy of its still empty folder.
The three servers and the leftover are the same in both runs. The second must refuse, so the first does. This does not show that only a salvage will do: a vouch for the new folder could, if that kept the number of its first incarnation. That has not been tried.

**Tried and dropped.** On paper: keeping the old replica until the new server has the file, which only narrows the window. And copying first, as a learner: every path between servers knows a replica by one machine, and the file reaches them in any order.

**Cost.** The shard waits 2 s, and then for the copy of the whole folder. A move without faults is as it was.
