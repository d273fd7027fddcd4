# The simulator

**Problem.** The rules for rejoining, links and pins matter only in interleavings that a drill reaches by luck and cannot repeat. The models cover the
design and not the code. So the servers' own code must run under a schedule that comes from one number.

## Where a process can stop

A node's `Work` sends, syncs and sends again in one call. The crashes that matter fall inside it.

| Option | |
|---|---|
| Call `Work` from the event loop, and crash only between calls | Simple, but no sync takes time, nothing is ever sent and not yet synced, and a stalled disk cannot exist |
| Split `Work` into steps for the simulator | Then the simulator would not run what the server runs |
| `testing/synctest`, with every goroutine live | It fakes time but not the order of goroutines, so a seed would not replay. Not tried |
| **Give the replica's side a goroutine that takes turns with the world, and hand the turn back inside every sync and rename** | Chosen |

The door's side goes on while the replica's is stuck in a sync, as it does for real. A killed process is not unwound: the server takes a copy of the disk, and the
old process runs to its end on the original, with nobody listening. The servers needed two hooks: one shows each entry as it is applied, and one lets [saves and flushes](simulated-storage.md) take turns too.

**A wrong guess.** I made Pebble's memtable tiny, to save memory. A snapshot then overflowed it, Pebble flushed by itself, and one seed in sixty hung. The simulator now
panics if Pebble uses the disk out of turn, and a test runs seeds twice and compares every packet.

## An oracle, not a history

The history checker must reason about what could have happened. A simulator knows. So it keeps a copy of each shard, fed by the first replica to apply each entry, and compares
exactly: every posting when "committed" is said, every promise of a lease with the true time at which it ended. The copy runs the same shard code and shares its bugs, so the
rules about outcomes, tokens and queues are written again beside it, from the promises. The copy saves its rows after every entry and never reloads, while replicas save
now and then and often do; a change that is never saved shows as a difference.

## What it missed at first

A quiet simulator proves little, so I broke the server in 23 ways beyond the seven planted bugs, and looked at which lines no seed reached.

| Blind spot | Change |
|---|---|
| Trusting an old disk took 166 seeds to catch | Two faults that aim at rejoining: a majority that forgets, and a forgotten vote. About 10 seeds |
| A follower that acknowledges before its fsync took 208 seeds, and showed only as a panic. Every reboot rejoins, which hides the loss | The oracle counts who has synced an entry when it is first applied. 2 seeds |
| Switching relays off broke no seed, because progress was checked only after all faults had ended | A phase with one lasting fault. 7 seeds |
| A kill counted as a sync, which would hide a log that is believed at start without one | What was unsynced stays so for the next process |
| No waiter ever went silent for long enough, and every snapshot was one chunk | Longer queues, and small chunks |
| No fault outlasted a waiter's grace or the 5 s, and some traffic always revealed a fault | Spells of 10 s, mostly quiet, and a rule for the 5 s that watches which majorities are sound |
| The log's files are so small that most writes also sync the folder, so a slow disk was twice as slow as it was meant to be | Half the slow spells spare the folder |
| A suspended leader that answers from an entry stamped before the call | No seed in 300 reaches it. It has a scripted test |

Each of the 23 now fails a seed or a scripted test. Those that only scripts catch need more than a minority of lost disks, or a precise order, or only slow things down.

## What it found

Four bugs, [listed with the others](early-bugs.md). None broke a promise of safety; each left a replica or a shard stopped when it should have gone on. Three
were rare: one seed in 600, two in 4,000 and one in 4,000. Two were in the rules for the recovery point, where the model checks only safety.

The check of a lasting fault was itself wrong at first. It could stop one replica while another had a flipped bit in a block that nothing had read yet.
That is two faults of three, and about one seed in ten thousand showed it. The fault now goes to the damaged replica.

A seed costs about 0.6 s of CPU. The profile is flat: a fifth is Pebble's flushes, and a tenth is comparing rows.
