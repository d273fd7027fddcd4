# Where leaders gather

## The problem

Leaders were spread evenly over the machines and the sites. So a door had a busy path to every machine, most messages between shards crossed the network, and with sites 20 ms apart ten of a payment's 16 trips crossed two times in three.
Leaders also stayed on machines whose hosts withheld a third of their time, since [fitness](fitness.md) hardly saw that.

## The options

Those without figures were judged by reasoning.

| To | Option | Result |
|---|---|---|
| Say where | A leader for each shard, in the file | Every move and every added machine would need an edit |
| | Go where most leaders are now | It drifts after each fault, and an operator cannot say which site |
| | **One order of all machines, by site and then by number** | Chosen. Each shard takes the earliest of its own, so they meet again on the second machine when the first is lost |
| Keep a machine from being crowded | So many leaders for each core | A leader's cost varies a hundredfold with the load |
| | The whole host's idle share | Servers that share a host would all seem crowded, and moving between them frees nothing |
| | **What the process uses, against that and what it could still have** | Chosen. It gives leads away above 40%, and takes them up to 30% |
| Notice a starved host | How late timers fire | It sees a leader's own load |
| | Stolen time, as a share of all time | An idle follower always seems better than its leader |
| | **Stolen time, as a share of the time that had work** | Chosen. Each percent adds 0.6 ms to fitness, so 35% gives way to 5%. That price is a guess |
| Keep from bouncing | Only a gap between the rules for leaving and returning | A machine may be unfit only while it leads |
| | **That, and an absence that doubles from one minute to 16** | Chosen |

Each shard has its own moment in every 4 s at which it may move for place or load, so a machine is measured again between two moves. Fitness now counts only what a round trip takes beyond its least,
or a home site would seem unfit for being far from the leaders that had left it. The distance to the nearest majority is compared apart, so a far site does not keep leaders from two near ones.

With a server for each replica and near sites, gathering saves no packet and no time, and would make one site's loss every shard's. There it is off unless `leader_sites` is set.

## What it gained

`TestSitesThatAre20MillisecondsApart` has six shards and 1,800 payments a second, each with a voter and a remote credit. Its terminals sit beside the doors that find themselves near the leaders. One that is 10 ms further away would pay that four times.

| | p50, ms | p99, ms |
|---|---|---|
| Leaders spread, and all doors | 109 | 130 |
| Leaders at home | 90 | 111 |
| And [terminals at its doors](going-home.md) | 68 | 71 |
| And [previews](early-invitations.md#previews) | 47 | 67 |

On one crowded machine, with 16 shards on 6 servers, 6 doors, 3,000 payments a second and `--pace 15ms`, a commit took 3.15, 3.10 and 3.29 packets with leaders gathered, against 5.99, 5.41 and 4.76 with them spread (`ce68f4ed`).

## What it costs

The loss of the home site is now an election in every shard. The small `lost-site` drill, with 6 machines and 6 doors, then had an outage of 140 ms and a p99.9 of 241 ms (`7aff1a7a`, one run on a crowded machine).

## What we got wrong

The first bound was 70%, of the process's own time. On 48 virtual machines of 4 cores (`56e0bab2`), four or eight leaders then stayed on a machine that was 60 to 67% busy, while its mates were at 20%. The network took about as much as the process, and was not counted.
When such a machine did turn unfit, all its leaders went to one other. And an idle machine loses a little at each wake-up, which was 35 to 57% of the little that it wanted, so 18 of 42 doors were emptied. Stolen time is now a share of at least 0.8 processors.

We thought that a machine which had just started would seem unfit for long enough. In a young cluster all do, so it had every leader back within a second. Then the same happened 0.85 s after a thaw.
A machine that has started, been frozen or been cut off is now absent for 20 s.
