# A live waiter's turn ran out while its shard was cut off

**Kind:** broken promise (Fairness). **State:** partly fixed; the rest is the known issue [dead-waiter-keeps-a-lock-for-an-outage](dead-waiter-keeps-a-lock-for-an-outage.md). **Found by:** a tester of the core.

**How it showed.** Twelve clients with default options waited for one lock. Its shard, one of six, was cut off from the other servers for 30 s, and the holder released.
In 7 of 7 runs a waiter that never stopped asking was told `not_waiting`, and those behind it were served.

**Cause.** The leader [excused its silence](cut-off-shard-drops-waiters.md), so it kept its place. But its turn came while it looked for a door that could reach the leader, and its lease of 10 s ran out unaccepted.

**Fix.** Each time that the leader excuses a waiter that has a lease to accept, it logs that, and the shard starts the lease's time again. While the leader cannot hear half of the servers its entries say so,
and then a lease of 6 s or less must be accepted too, unless it lasts 0.5 s or less. Exclusion holds because a lease's end only moves later, and only while its waiter has not been told of it.
The leader drops a silent waiter by the same rule as before. While it hears every server, nothing has changed. On real processes all twelve were then served, in 5 of 5 runs.

**Test.** `TestATurnDoesNotRunOutWhileItsWaiterCannotBeHeard` in `internal/node/leader`. `TestADeadCrowdCostsOneGracePeriodAfterACut` checks the bound on the dead, and what `Inspect` promised.

**Tried and dropped.** On paper: letting only silence end an unaccepted lease. A caller whose calls are heard but shed could keep it for ever.
Prolonging a lease that needs no accepting: its holder may have been told of it, and must lose it on time if it dies.

**Cost.** The queue waits for such a waiter, dead or alive: until it has been silent for 18 s, or for up to 36 s while half of the servers are out of reach. At first that had [no bound](dead-waiter-keeps-a-lock-for-an-outage.md). With one, a longer cut can still cost a live waiter its turn. An operator can end the lease.
An entry has two more fields, so the folder layout is 6. The rules changed. The clients did not.
A lease still runs from its grant if it was accepted, or needed no accepting, just before the leader noticed the cut: the leader cannot know that the answer was lost.
