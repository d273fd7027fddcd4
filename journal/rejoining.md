# Rejoining

**Problem.** Raft believes the disk. A replica restored from an old image, or started on an empty folder, votes for logs that lack entries it helped to commit. etcd's
library panics if that happens under the same leader, and says nothing under a new one.

| Option | Why not |
|---|---|
| Give a wiped replica a new id, by a membership change | Does nothing for an *old* disk, which looks true; needs a leader and an operator |
| Treat every start as forgetful | Killing two processes of three and starting one would need the third |
| Ask a majority what was forgotten | The one not asked may be a candidate that holds the forgotten vote (`spec/`). With five replicas [it is now done](bugs/five-replicas-reboot.md), since every message names all the incarnations |
| A sync marker in memory for the same boot; otherwise ask all the others | The first release. [A reboot while another is down waited](bugs/reboot-while-another-is-down.md), [an old disk and then a lost one forgot](bugs/old-disk-then-lost-disk.md), and two lost disks needed an operator |
| Ask the witnesses too, and count one that has rebooted only if all answer | One dead witness would stop a whole shard after a blackout |
| **The sync marker; otherwise ask the others and the witnesses, by [a table of five cases](../internal/node/rejoin/README.md)** | Chosen |

A confirmed entry is on more than a majority, or is at or below the floor of most witnesses. So one replica fewer need answer, or one more disk may be lost.
The rules are in [node/rejoin](../internal/node/rejoin), which has no clock, disk or network, so each case is a script of a few lines.

**Changes from the first design.**

- It had the leader start a new term when a follower rejoined, because the library never lowers `Match`. Removing the follower and adding it again, in the leader's memory only,
  lowers it with no election. The model holds with this.
- The replica decides when to campaign, not the library. That keeps a replica below its recovery point out of elections, lets rivals take turns, and removes the library's only use of global randomness from the simulator's way.

**Wrong guesses,** each found before or by the first tests.

- The model showed that a rejoiner must report the number that it is *asking* for, and that a late request from a dead attempt can make a replica ignore the live one for ever.
  A replica that sees a higher number for itself now rejoins above it.
- "Rejoining" must be on disk before the first answer is given, or that answer's fsync writes a sync marker which the old disk has then reached.
- The simulator found that a replica killed just after rejoining never looked at its recovery point again, and that one below its recovery point never forgot a dead leader, so it ignored an operator who forced it to rejoin.
- "The others cannot know that the entry did not matter", of a recovery point whose only holder loses its disk. They can, if a disk counts as lost until it has caught up: [blackout-and-one-disk](bugs/blackout-and-one-disk.md).
- One vouch served both for "this is the true disk" and for "go on without the others": [vouch-forgets](bugs/vouch-forgets.md).
- That a replica need only be told what a peer had heard *of it*: [two-old-disks-outrun-their-proof](bugs/two-old-disks-outrun-their-proof.md).
- That terms can order the disks of two restores: [disk-of-a-lost-life-wins](bugs/disk-of-a-lost-life-wins.md).

**What witnesses changed, besides the table.**

- Two sound replicas need no witness, but a floor that has been heard still binds them, and silent witnesses get 300 ms to answer. Otherwise an untrue vouch and then an empty disk
  make three votes, which need no witness either. A vouch is also refused below a floor, and raises the recovery point to it.
- A vouch needs most witnesses, or every replica, to have accepted the incarnation. A later rejoin no longer asks everybody, and could otherwise use the same number again.
- An answer whose maker has since begun again counts in no case. At first it counted towards "all have answered", and the model lost an entry.
- Each witness's first proven answer is kept, since a busy shard's floors could stay ahead of the replicas' answers.
- A replica that has rejoined forgets an answer that is not repeated. Otherwise it waits for ever for a leader that answered once, and died.

**What is left.** With one site down and another rebooted, only one witness is proven, so the shard waits for a vouch. A shard with no witnesses has the first release's limits.
