# Leaders that are short of CPU

**Problem.** [The worst ten seconds](stalls.md) followed machines that were losing CPU to their hosts. Setting each second's p99 beside each machine's steal time showed two things that I had missed.
CPU steal lasts for minutes, so there is time to act. And it is leaders that matter: a door lost 1.6 cores in a second whose p99 was 42 ms, while the worst window came as one leader lost 0.7 to 1.

**Options.**

- A second copy of each late packet, through a third server. By arithmetic it cannot pay. A dark path between a door and a leader holds 0.35% of payments, and one between leaders 1 to 4%, so a second of either is under half a percent of the window.
- Move the terminals of a door that is short of CPU to their standbys. They would then lack standbys for a minute and never come back, for the smaller of the two gains.
- Judge by how late a server's timers fire. That sees more kinds of trouble, but also a leader's own load, so a busy shard might pass its leadership round and round.
- **Judge by steal time** (`e0d1f01`). Each replica tells the others what share of the processor time that it wanted was taken. A leader above 15% hands over to one with under half of that, at most every 15 s.
  Servers that share a machine see the same figure, so they never move.

On 12 VMs at 10,000 payments a second, I made the machine with the most CPU steal a leader. One run each, since a host cannot be told when to be busy.

| | Each second's p99, once the steal began | Worst 10 s |
|---|---|---|
| It stays | 36 to 45 ms, from 33 | 41.0 ms |
| It gives way | Two seconds of about 55 ms, and otherwise 31 to 36 | 35.8 ms |

Its host also eased off in the second run, so this shows what a handover costs better than what it gains. At full size there were 14 handovers in 10 minutes. The worst 10 s was then 1.33 times the whole run's p99; in earlier
runs of 4 minutes or more it had been 1.5 to 9 times. That run still [missed the target](../docs/performance.md), as its machines were slow throughout.

The same rule now serves for a slow disk, which took 20 slow syncs to act on, and so 8 s on a disk of 20 operations a second. Now three will do, if they took 0.8 s.

## A handover cost too much

With 250,000 terminals, a second with a handover had a p99 of 245 to 267 ms. Every door tells a new leader who is there, and filing them all in a map stopped it for 190 ms, as it did after every election.
Now it searches the doors' sorted lists as they came, and files a few hundred between entries (`4de4952`): 79 to 89 ms, among seconds of 55 to 80.

A new leader also knows of no account, so it looks accounts up for each payment of its backlog, and each answer looked through a block of 4,096. After every server had restarted, that stopped leaders for up to a second, and four shards
held ten elections. The answer is now remembered (`6e4b6ed`), and they hold four. I had taken it for the handshakes, until a trace showed where the replica's time went.

## A batch interval that ignores distance

A busy leader's batch interval stretches with its rounds, which on VMs are mostly distance. I tried stretching it only with what a round takes beyond the best lately (`72330f3`, removed in `9b7ec6a`). On 12 VMs, one run each:

| | p50 / p99 ms | µs a commit |
|---|---|---|
| As it is, at 2 ms | 21.2 / 35.1 | 519 |
| Ignoring distance, at 2 ms | 21.7 / 36.0 | 545 |
| Ignoring distance, at 1 ms | 18.6 / 33.7 | 641 |

A quarter more processor time buys 1.4 ms of the p99. It may be worth trying again for sites that are far apart.
