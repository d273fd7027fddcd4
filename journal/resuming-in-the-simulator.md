# Resuming a machine in the simulator

**The problem.** A leader that is resumed from a snapshot of its memory writes a second entry under a term and index that it has used. Tens of thousands of seeds had missed that.
The simulator's "restore with memory" put the disk and the sync marker back and then started a new process, which is a follower. The model made the same mistake.

**The options.** A simulated process has goroutines, closures and an open Pebble, so it cannot be copied.

| Option | Why, or why not |
|---|---|
| Give every type of the node a way to copy itself | Not built. It is production code for a test, it would miss Raft's and Pebble's insides, and each new field could be forgotten |
| Run a shadow process on the same inputs, and stop it | Not built. Every input and every random delay would have to be given twice |
| Run the whole seed a second time, stop it at the snapshot, and move that machine into the first run | **Chosen.** About 100 lines, and it knows nothing of what a node holds. The two runs' packets are compared, so a twin that differs is a failure |

Its price is running the seed's past again. So these scenes come first in a run, when the past is a few seconds long.

**It finds the loss.** Before sums were compared and witnesses asked, this scene and that of the spoilt disks replaced an applied entry in 49 of 200 seeds. With witnesses it found four faults that no model has:
[a door that mixes up answers](bugs/resumed-door-mixes-up-answers.md), [one that repeats a refused call](bugs/resumed-door-repeats-a-refused-call.md),
a machine whose packets were dropped as repeats if it had restarted since its snapshot, and a panic in Raft at an answer to a forgotten heartbeat. All four are counters or queues that go back with the memory.

**A wrong guess: random fates and a check for lost entries would catch any broken rule.** The rules guard each other: a rejoin that ignores the floor is stopped by the election, which does not.
So the oracle checks each quorum and recovery point as it forms. Even then, 50 seeds caught under a third of 26 planted bugs, because a loss needs exactly those who know of an entry to fail.
Half of the scenes now choose just those. With that, and checks of proofs, grants and answers, 20 were caught.
One of those, a blackout with most witnesses down, took 86 seeds, which is too slow for CI. The rules for reads and for forked votes were still not reached in 150 seeds, so scripted tests hold all these.

**What the model added.** [witness.pml](../spec/witness.pml) keeps what a leader or a rejoiner remembers of a party with that party, so that witnesses can be sorted, which brought five replicas within reach.
Five needed no further rule. Three needed two:

- A leader confirms an entry with one follower, is resumed, and gives a longer fork to the other. Only the first follower reaches the floor, and neither of the others will vote for it.
  One fault stopped the shard for ever. A log that forks from most floors is now given up.
- A rejoiner counted an answer whose giver had since lost its disk and rejoined through the leader alone. Such an answer now counts in no row of the table.
