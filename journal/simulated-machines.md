# Machines in the simulator

**Problem.** A simulated server was one process, one disk, one replica and one witness. Real machines now hold any number of replicas. They fail as one when the power or
the network does, and apart when a disk does. Some two hundred stories name servers and their disks, and planted bugs are caught by seeds that are given by number.

## What a server is

| Option | |
|---|---|
| One process and one disk for each machine, with a folder for each replica | A replica could not stop alone. A process dies by running on against a disk that nobody else has, and that would take its neighbours' files too |
| New types for machine, replica and witness, and every story written again | The clearest, but no story would then show that the old layout behaves as it did. Not built |
| **A server stays one disk and what runs on it. A machine is a list of servers, whose first has the door and the witness** | Chosen. With a machine for each replica the list has one, and no story changed |

Power, the clock, pauses, packets and snapshots belong to the machine. A replica's threads and its disk's faults belong to its server.
A move makes a new server, and the old one runs on until its machine gets the new file. So two copies of one replica do run at once, as they can for real.
The oracle counts what either has synced as that replica's, and likewise for the machines that have held one witness's seat.

## Which seeds

Drawing the layout from each seed's own stream would have changed what every seed means. So shared machines have a range of their own, and the one ordinary seed in four that had no twin now runs one from there.

## What the rules had assumed

With a machine for each replica, a shard's witnesses are the next shard's replicas. So "a minority of every shard" covered witnesses too, and a fault at one shard spared the rest.
Now the nemesis asks of each group, of replicas or of witnesses, whether a majority is left. The rule of termination looks for sound majorities of up to twelve groups, so it prunes its search.
And if two shards have damaged disks on different machines, no machine's fault is every shard's first. So those disks are emptied before the one lasting fault.

## What it found

- A leader panicked when a door that had been added in its term reported a terminal, since presence was an array by machine. At least two of the first sixteen seeds showed it.
- A machine with no replica that was started on the old release, after an upgrade had finished, ran on and answered nobody. A restored shard waited for such witnesses for ever. Four of 46 seeds showed it.
- The rules of grants had stopped reading packets when messages got addresses, and passed in silence.

A witness is moved here as the node requires: its old machine has the new file, or is dead, before any other machine has it.
