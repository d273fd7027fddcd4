# Never overwrite evidence of a loss

**The problem.** Beyond [the budget of faults](../docs/protocol.md#the-budget-of-faults), a shard can run without entries that it confirmed. It then destroyed what could show that.
[True disks that returned were overwritten](bugs/true-disks-brought-back-in-turn-are-overwritten.md), [by snapshots too](bugs/snapshot-overwrites-a-true-disk.md), and [marks replaced the witnesses' floors](bugs/shard-serves-on-below-its-floors.md).

**Chosen.**

- From version 4, each record of the log names the last entry known to be committed. That adds one position to a record, and no sync.
- A replica replaces nothing at or below it. It objects to a leader that would, and that leader stops the shard.
- The rows keep *landmarks*: the positions of three entries at each change of term, and of a sample that thins out with age. A snapshot's offer carries them, and a replica objects if its own history contradicts one.
- A leader stops the shard too if most witnesses have floors that it lacks. It marks no such witness until most have shown floors that it has.
- A replica copies any tail that it drops to the folder `dropped`. So it does with a log that a snapshot replaces, beyond the last landmark that they share.

Stopping is the entry that a link or a shipped log already caused. The evidence stays where it was, so a leader that dies before logging it changes nothing.

| Option | Why not |
|---|---|
| Stop for one witness's floor | Within the budget, one floor can be of an entry that was never confirmed. A false alarm costs a restore |
| A stopped shard replicates nothing | It could then not log that it has stopped, nor record an operator's acts |
| Set the true disk aside, and copy the shard again | The shard would serve on, and the true disks could not simply be started again |
| Use the field for what others had replicated | A rejoin overwrites it, with a position from the very history that is in doubt |
| List only the first index of each term | Old disks can elect a second leader for a term that the lost history had used. And a resumed leader holds no election |
| Keep every entry's sum | At 500 entries a second, that is 345 MB a day, for ever |
| Keep the rows that a snapshot replaces | It doubles a replica's disk after every long outage |
| Only a rejoiner keeps the tail that it drops | That was the first rule. A true disk that was only cut off does not rejoin, and a resumed leader has forgotten what it confirmed |

## How it is checked

The simulator's seeds from 7.5 × 10^14 give every machine any fate, and may vouch falsely. It follows the tree of all entries, and fails if a replica drops a confirmed one and keeps no copy.
In 500 seeds, 85 went on without a confirmed entry. Replicas dropped 1,681 such entries and kept them, and 754 more fell under the last point below. The simulator's logs keep 8 to 200 entries, where a real one keeps 60,000 or 128 MiB.

**What is left.**

- A disk learns that an entry is committed one write later. If only such entries were lost, they go to `dropped`, and the shard serves on. No command reads that folder.
- Until `upgrade finish`, only what the rows have is guarded.
- [A resumed leader's loss can fall between two landmarks.](bugs/snapshot-overwrites-a-true-disk.md)

**Cost.** A deposed leader writes a file for the entries that it drops. A snapshot's installation first copies up to the whole log, and the last two such copies are kept.

## Tried by someone else

In [six runs within the budget](offers.md#tried-by-someone-else), no shard raised a false alarm. Deposed leaders copied their tails to `dropped`.
With all six disks put back, from before or during a split or an upgrade or with neither, no read was answered once the place had shown the loss: four trials of four. Landmarks, and true disks that return, were not tried.
