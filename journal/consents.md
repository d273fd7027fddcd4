# A shard's seats: in its log, and in each server's folder

**Problem.** Only the cluster file said who votes in a shard. A reload refused an older file, but a start did not.
Two replicas restarted with the file from before `spread --add-witnesses`, and confirmed payments as a bare majority. One lost disk then lost five of ten: [the bug](bugs/old-cluster-file-drops-the-witnesses.md).

**Chosen.** One order, `domain.Seats.Follows`: each seat counts its moves, and no count may fall. It is used in two places.

- **The log.** From version 4, a leader whose file has later seats than its log appends a *consent* with them. The catalogue keeps the last one. A replica counts on the witnesses of its file or of its log, whichever are later.
  So a replica with an empty or old disk, and an old file, learns of its witnesses as it catches up. A restore clears the consent, and a child ignores its parent's. These rules have no sockets, and the simulator runs them.
- **The folder.** A server notes the seats of each file before it follows it, and refuses to start with a file that lacks a move of a shard in which it has, or had, a seat.

| Option | Why not alone |
|---|---|
| The log | It never reaches a witness, or a replica that has left. A replica acts on a file before the consent is replicated. Version 3 has none |
| The folder | It is lost with the disk, and a salvage cannot tell that its own file is stale |
| Witnesses that begin only at the consent | An old disk would count on none until it had caught up, which is when it needs them. On paper only |
| Stopping a replica whose log shows that its seat has moved | While the file is on its way, the old holder may be the only one that can stand in. Incarnations already fence it. On paper only |

**A wrong guess.** We expected the consent to replace `first_witnesses.go`. That wait is about whether the *witnesses* have the file, which no shard's log knows. It can go when servers fetch the layout themselves.

This consent follows its move. A move that nobody ordered needs [another, beforehand](repair.md).

**Cost.** One entry for each move, a flush of the rows after it, and one small synced file on each server.

## Suspicions that were tried on real processes

| Suspicion | Result |
|---|---|
| An older file revives a witness or replica that has moved | The server started with it. It now refuses: `TestAnOlderFileRevivesNoSeatThatHasMoved` |
| A sync marker on a disk goes back with the data | [Fixed](bugs/sync-marker-on-a-disk.md) |
| A parent that goes back has its child's last disk emptied | [Fixed](bugs/born-child-is-emptied.md) |
| A swap empties a replica and a witness at once | It does, as the loss of a site's disks would. With the only other replica and witness that had a change down, the shard waited, and had the change once they were back: `TestASwapOfAReplicaAndAWitnessHidesNothingThatTheyConfirmed` |

## Tried by someone else

Witnesses were moved to new servers, and one replica had an older cluster file. Each was tried once, with 20 payments and no other load.

| That replica | Result |
|---|---|
| Ran on, with a file that lacked the moves, or the new servers too | It counted on the log's witnesses, led, and committed with either other replica down |
| Began on an empty or old disk, after all three witnesses had moved | It waited until it had the new file, and lost nothing |

So a rejoiner learns from the log only if it can rejoin. Its advice then names the former witnesses and a vouch, though the next line of `status` asks for the file.
Moves [under load and faults](offers.md#tried-by-someone-else) lost nothing. First witnesses were only read.
