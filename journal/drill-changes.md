# Changing the rig under a drill

## The problem

A drill on one machine shares its processors with the load generator. When the generator falls behind, votes miss their deadlines and the drill fails
although the servers did nothing wrong. Mending the generator is then right, but it also makes the drill easier, and it can hide a real fault.

## The choice

A drill's limits, rates, durations and seeds are never eased. A change to the rig is read by someone who did not write it. It stays if it does what real
clients do, or if it only spares the machine. It is undone if it makes the servers' work easier than real clients would. Times from before and after such a change cannot be compared.

| Change | Effect | Verdict |
|---|---|---|
| `failover` has 32 load processes instead of 8. | Its load had run 3 to 7 s late, and up to 3,613 payments had failed. The drill now passes, and the servers get no credit for that. | Kept |
| The load chooses [anchors](anchors.md), [holds back](client.md), batches and [reconnects](reconnecting.md) as the Go client does. | This is easier than what older clients did. `blackout` gains from the slower reconnection, and does not test its price, which is that a frozen server holds a client longer. | Kept |
| `peak.yaml` has standbys, as the clients do by default, and a listener pings while it waits for one. | A silent server is easier to survive, but the servers have more connections and more work. | Kept |
| A crowded local cluster's batch interval rose from 4.5 to 7.5 ms (`b23728b`). | The waits on a full machine are easier to meet. A deployed cluster still uses 2 ms. | Kept |
| `melee` and `chaos` count their faults from the first one (`6f13023`), and `storm` finds a higher best rate (`f637a74`). | Both are at least as strict as before. | Kept |
| `failover` and `no-majority` put a proxy only on the paths that they break (`6df3793`). | It spared the machine, but it came after a failure. | Undone in `692184c` |
| Large load processes held more firmly to 128 connection attempts at once (`6df3793`). | Terminals connected gently just when the servers were busy. | Undone in `692184c` |
| A crowded load [computes its handshakes in turns](bugs/late-answers-after-a-blackout.md), and no longer limits its dials. | It dials as often in all. Whether the peak of handshakes is lower was not measured. | Kept |
| Each load process of `blackout --full` has [three threads](bugs/late-answers-after-a-blackout.md) instead of one. | Less of its own delay counts against the servers. Calls are timed as before, and the servers get less of the machine in the rush. | Kept |
| `storm` [stops a search for the capacity](bugs/storm-waits-under-overload.md) before it waits for every replica to be up to date. | Under that overload every server must still answer, and every shard commit. The servers' work is the same. | Kept |
| A load process writes its records of times on a goroutine of its own, and not on a connection's reader. | It came after `chaos --full --machines 6 --doors 6` at 9e93d55d had 15 late answers. The five that were printed took 2.3 to 2.5 s, and all arrived within 30 ms, from two doors, as they would after a stall of that write. That is an inference. Two runs at 9cc35b9a, which has other changes too, had none. Calls are timed as before. | Kept |
| A thrifty load [dozes for less time, and packets no longer wake it](terminal-messages.md). Any load also uses odd ports. | It sends the same calls, and less of its own delay counts against the servers. One of these took 3 ms off the peak's p50 and 4 off its p99, for which the servers get no credit. | Kept |
| Restores [store their cut](mirror.md), so the servers in their tests no longer applied any logs. | Only one plain test still covered what a rehearsal or a read-only place needs. | Mended: in `ops/salvage`, each restore from a folder's logs now does both, and compares the rows |

## What we got wrong

We blamed the load for the failures of `blackout`, and mended the load twice. The runs at `e311ebc`, including those on separate machines, had both of the changes that were later undone.
Without them, `no-majority` still met its targets, and `failover` had an outage of 825 ms and failed no payment. But `blackout` failed 13,044 payments, gave 61,571 late answers,
held 17 elections and took 22 s to recover. The gentler load had been hiding [three real faults](reconnecting.md).
