# Moving a replica or a witness

**Problem.** `move` gave a whole server a new address. With many replicas on a machine, an operator needs to move one, under load. The cluster file is copied by hand, so servers get it in any order, and some much later.

**A replica keeps its number, and begins again on an empty folder.** To its shard that is a lost disk, which rejoining already handles.

- *Raft's changes of membership* would keep three whole copies throughout. They lost because incarnations, sums and witnesses are all kept by rank, in a group that never changes.
  The price is a shard with two replicas while the third copies. So the command first asks that those two are in service.
- *What is left behind* is an old copy with a sync marker that agrees with it. Deleting the marker fails if that server is down during the move. So the file counts the replica's moves, and the count is in the marker's name.
- The old folder and the old witness's record would also prove to `salvage` that nothing was lost. The server marks both, and `salvage --dir` leaves out what the cluster file does not put there.
  At first it did so even when that was a shard's only copy. Now it uses such a folder, and claims nothing from it.

**A witness waits for its predecessor.** If both answered, replicas with different files could count majorities of witnesses that share no member.

- *Telling operators to copy the file to the old machine first* was the first plan. It is no rule: a local folder publishes to all at once.
- *Holding back the whole file* at the new machine would hold back later moves, which may depend on this one.
- So only that record stays silent, until the old witness, or every replica of the shard, says that it has followed the file. The second is for an old machine that is dead.

**Leaders.** Rotating each shard's replicas in the file was meant to spread the first leaders. With 8 shards on 6 machines, two machines still led three each: a new shard's first election does not go by rank.
And a restarted machine would have led nothing ever after. So the rotation went, and a server that leads two shards more than another hands one over, unless that one is less fit.

**A failed disk** stops one replica, which is tried again after 2 s, and then less and less often. A server with one replica still exits, as its supervisor expects.
Pebble does not return from some failed writes, and keeps the folder's lock. Only a restart of the server ends that, and the health problem says so.
