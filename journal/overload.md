# Shedding load at the door

## The problem

A shard that accepts all that it is offered builds a queue until every answer is a timeout. It is then fully busy, and commits nothing that anyone
still waits for. The aim is that at three times its capacity a cluster keeps 0.8 of its best rate, and that the heaviest senders are the ones refused.

## The choice

Each door (a server's front end) keeps a **window** for each shard, which is the most requests that it will have in flight there. It refuses the rest.

- A member may hold as much of a window as remains free. So the heaviest members are refused first, with no list of members and no weights.
- A window narrows when answers show a standing queue of [over 300 ms](queue-length.md), to the size that Little's law says would give that delay.
  An answer that may have waited for a voter can show that there is no queue, but not that there is one.
- A vote, renewal or release is exempt only if it has a **pass**. The door grants one when it delivers the invitation or the lease, so an unknown id has none.
- Refusals are metered too. Good clients [hold back](client.md), and a caller that is over its refusal budget gets only room that nobody else wants.

Two simpler designs were rejected without measuring. A fixed limit cannot be chosen, because capacity depends on the machine and most requests in flight are waiting for voters.
One limit for the whole door would be filled by one dead shard.

## The rules that were tried

The first four versions ran in the door's own tests, before a simulated shard. Refusing costs nothing there.

| Version | Result |
|---|---|
| Halve the window when answers are slow. | At ten times capacity it kept **0.11** of the best rate. One halving was too little, and the timeouts that followed were ignored. It also refused 112 requests after an election. |
| Size it by Little's law, and leave a falling queue alone. | It kept 0.99, and refused none after an election. But on a slow shard the smallest window, 16, was itself a queue, with a p99 of 547 ms. |
| Make the smallest window 8. | With 48 doors, chance filled it, and 5% of light members' requests were refused beside a heavy one. |
| Add four places for members that hold none. | 0.1% were refused. All seven scenes kept 0.99 or more, with a p99 of at most 307 ms. |

The `storm` drill then found faults that the simulation had missed. Each row adds to the one before. The machine's load average was 25 to 240, so the numbers show only a direction.

| Change | Size of drill | Share of the best rate |
|---|---|---|
| The first version | small | 0.21 |
| Votes for unknown ids get an eighth more room than proposals instead of double, which had filled the window. Refusals are metered. Common messages are decoded by hand. | small | 0.04, with two elections |
| An idle window is 1,024 instead of 65,536, which had let a flood in before the first answer. A vote for an unknown id counts as 100 refusals. | small | 0.53 |
| A window widens only while the mean delay is short, and retry hints are longer. | small | 0.54, 0.60, and 0.23 with two elections |
| The load has four processes, because one ran 1.7 s late. | small, then full | 0.66, then 0.50 |
| A refused caller is read less often, and hints go up to 3 s. | full | 0.14, with four elections. Servers got 0.4 of a core, and windows closed to 8. |
| A window keeps room for its recent best rate. | small | 0.76 of a low best of 6,800 a second. Recovery was too slow. |

With no hostile gateway, polls or reconnections, one shard whose best was 18,400 a second committed 14,800 and 17,000 when offered 54,000. An earlier run on a busier machine kept 9,600 of 11,600.

Two rules came later, from counting requests:

- **Eight of a gateway's requests count as one,** up to a quarter of a window. A gateway brings all of a member's load to one door, where it looks heavy, so gateways offered half of the
  payments and got 22% of the commits. Giving a member's gateways a share of their own raised that to about 40%, but let one member fill a window, so it was undone.
- **After narrowing, a window widens slowly.** It had grown by half every 100 ms, and learned the result 400 ms later, so it swung between 4,000 and 19,000.
  Growing by a thirty-second kept it between 4,600 and 8,100. It now grows by a sixteenth.

## What we got wrong

- We assumed that delay always means a queue. A server that is short of CPU is slow however little it is sent. Keeping room for the recent best rate raised useful answers from 120 a second to 1,030 in a simulation of that.
- We counted every timeout against the payment's coordinator. So in `no-majority` a dead shard narrowed the healthy shards' windows to 8, and other payments kept 0.86 of their rate.
  Now only a proposal that waits for no other shard can count against one, and they kept 0.99.

The aim is still missed in many runs, and [the drill is too noisy](measuring-overload.md) to show what each rule is worth.
