# Decisions

One file for each: the problem, what was tried with its numbers, what was chosen, and what we guessed wrong. Hashes name commits on main.

**The protocol**

| | Chosen | Over |
|---|---|---|
| [The commit protocol](commit-protocol.md) | Terminals are leaves, and one shard's log orders their votes | Client coordination; Byzantine agreement |
| [Links](links.md) | A numbered stream between each two shards | Retries and inquiries for each payment |
| [Lease time](lease-time.md) | A clock in the log that can only run slow | Wall clocks; timers that restart at elections |
| [Leases and payments](leases-and-payments.md) | Credits pass, and debits wait for the next handover | Blocking, refusing or queueing them |
| [A lock's command](lock-supervisor.md) | A supervisor that adopts orphans and knows the lease's end | Process groups; signal handlers; cgroups |
| [Rejoining](rejoining.md) | A witness in memory, or else ask every other replica | Believing the disk |
| [Consistent cuts](consistent-cuts.md) | A number on every link packet | Pausing the cluster |
| [Tokens after a restore](token-generations.md) | A generation, handed on from the last cluster's folder | The clock; a counter in the backup |

**Speed**

| | Chosen | Over |
|---|---|---|
| [The baseline](baseline.md) | What later versions are measured against | |
| [Skipping prepares](skipping-prepares.md) | Not asking about a credit that cannot be refused | Always asking |
| [Early invitations](early-invitations.md) | Inviting once the terms are logged | 3 ms, which broke a promise |
| [Wake-ups, pacing and packets](wake-ups.md) | A 2 ms pace; doors straight to leaders | Other paces; sharing the links' packets; gateways that route by shard |
| [Reading on a beat](beats.md) | One goroutine reads every connection | A goroutine for each; rationed threads |
| [The worst ten seconds](stalls.md) | Dark paths and starved hosts, found by watching each machine | Three wrong guesses about the servers |
| [Which payer anchors](anchors.md) | The one who signs later | The first |
| [Starved leaders](starved-leaders.md) | Handing over by the host's steal time; serving before terminals are filed | Measuring lateness; moving terminals; hedging packets |
| [From 4 shards to 64](scale.md) | What limits a large cluster | A grid of leaders |
| [Storage](storage.md) | Segment files for the log; accounts in sheets | Pebble for the log; a row for each account |
| [The terminals' transport](terminal-transport.md) | Plain frames beside gRPC | gRPC alone |
| [The servers' transport](peer-transport.md) | Plain frames | gRPC, at twice the processor time |
| [Handshakes](handshakes.md) | Cheap keys; clients that expect a queue after an outage | Mending the load instead |
| [Standbys](standby.md) | An idle second connection, whose server says when to move | Keepalives; pings; listening twice |
| [Handoffs](handoffs.md) | Releases skip the pace while a queue moves | |
| [Overload](overload.md) | A window for each shard at each door, and clients that hold back | A fixed limit |
| [Who refuses, and what](who-refuses.md) | Full entries skip the pace | Doors that heed a leader's refusals; compacting later; a pass for a lease's payment |
| [A shard that is down](outages.md) | Retry hints that grow; clients that stay with their server | Holding back as for overload |
| [300,000 deadlines at once](pile-up.md) | Slices that skip the pace, with their cache misses overlapped | Longer slices; a side table for timers |

**Evidence and tools**

[The simulator](simulator.md), [the history checker](history-checker.md), [the drills](drills.md), [changing the rig under a drill](drill-changes.md), [the load generator](load-generator.md) and [the client](client.md).
