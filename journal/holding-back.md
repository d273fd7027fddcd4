# Clients hold back

## The problem

With [shedding at the door](overload.md), the full `storm` drill on a quiet machine kept only 0.56 of its best rate, and had an election. The doors were making over 200,000 refusals
a second in order to commit 19,000 payments. Refusing a lone terminal costs a read and a write however early it is done, so the only cure is not to be asked.

## The options

Three simple rules were rejected by reasoning.

| Option | Why not |
|---|---|
| Pause the whole client. | One hot or dead shard would stop its other payments. |
| Give retries a budget. | Two first attempts in three would still be refused. |
| Keep a window that grows only with results, as TCP does. | That is fair to each connection, so 4,000 terminals would crowd out 50 gateways. |
| **Keep credit for each shard that has refused.** | Chosen. |

## The choice

A refusal names its shard. From then on, a client's new work for that shard takes credit, and any answer except that shard's refusal gives the credit back.
Each new call and each result earns a sixteenth of a call's cost. The newest call goes first, because the oldest would arrive just as its caller gave up.
The Go client and the load generator share this code. A hostile client ignores it, so the door has rules for a caller that has used half of its refusal budget.

These are the steps, in order. Most ran the storm alone, cut short, on a machine whose speed wandered by a third from minute to minute.

| Change | Result |
|---|---|
| Clients hold back, and a caller over its budget gets half a window. | 27,400 commits a second, where the drill had given 18,000. Refusals fell to about 45,000. |
| Such a caller gets nothing for 0.5 s after anyone else is refused. | This was not enough. The small drill kept 0.64 and 0.57, and the rate rose by half when the attack and the polls ended. |
| It gets nothing for 3 s, or until the queue is short. | The hostile gateway still filled the leader, because the windows stood at 20,000. |
| A leader takes votes first, so a quick vote no longer counts as proof that there is no queue. | Windows were 1,500 to 7,000. The full drill kept 0.84 on a slow machine and 0.66 on a quiet one, and the small one 0.70 and 0.83. |
| Polls are refused first, requests for accounts' leases are held back too, and compaction is less eager. | The full drill kept 0.78, and the small one 0.78 and 0.87. Without the change to compaction, the full one kept 0.67 on the slow machine. |
| Each refusal of a caller over its budget counts as four. | Applying entries, which is the useful work, rose from 20% of a leader's time to 23%, twice. |

A payer that every payment debits no longer makes the cluster collapse. Offered 55,000 a second, `hot-debit.yaml` committed 40,600 to 45,700 in each of 8 seconds.
Before, on similar machines, an offer of 40,000 had mostly given about 21,000.

## What we got wrong

- We expected the room that good clients leave to stay free. The hostile gateway took it.
- A call spent credit at one shard and was refused by another for free, which made a third to a half of all refusals. Charging the first shard halved good clients' refusals, but let one full shard
  slow the others. Now the shard that refused is charged. That rule was not measured.
- Credit grew by only an eighth in each round trip, so slow calls took up new room slowly. Of 18,000 calls from a Node gateway, those answered within 5 s fell from 17,252 to 11,916.
  Credit now doubles once refusals have stopped for a second, as `TestABacklogDrainsQuicklyOnceThereIsRoom` shows. The gateway was not measured again.

## What it leaves

The doors no longer see three times their capacity in the drill, because good clients do not send it. A storm of clients that do not hold back has not been measured since.
A good gateway that wants over 25,000 calls a second from an overloaded shard through one door can exceed its refusal budget. The Node client holds back, but lacks [the later savings](overload-costs.md).
