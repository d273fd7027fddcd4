# All that a door spends is charged to a member

## The problem

[Credit](floods.md) counted only requests. Handshakes, bytes, pings and gRPC's health service were limited for each caller, so a member's share grew with its terminals, and a new connection was read before its caller's debts were paid.
Ten members that flooded the doors with watches of health failed honest payments in `drill hostile`, and nobody knew why.

## What failed those payments

Mostly the drill. Its honest terminal, its gateway and its operator were in the attackers' process, behind tens of thousands of goroutines. In a run on 4 cores, 142 payments failed and a revocation took 6.9 s, while every payment of the load's own process committed.
With the attackers in a process of their own, and the same servers, none failed, and a revocation took 64 ms. The servers' costs were real too: a profile had 17% in gRPC's reader, 14% in collecting garbage and 10% in handshakes.

## The options

| Option | Outcome |
|---|---|
| Only an account for each member, and no budget for each caller | Not built. One stolen terminal could then use up its member's credit, and stop its member's gateways. `requests_per_second` is also a documented setting. |
| Charge each handshake to the member, as a debt | Written, and dropped before it ran under load. A terminal that hangs up waits for nothing, so the debt has no bound. And 5,000 honest terminals that reconnect would stop their gateways for 16 s. |
| Handshakes on threads of low priority | Not built. A goroutine keeps its processor while the kernel sets its thread aside, so a collection would wait for it. |
| A fixed rate of handshakes | Not built. It would make it cheap to keep newcomers out, the operator who comes to revoke among them. |
| **One price list, an allowance for each caller, and the member's credit for the rest** | Chosen. |

The prices are in `door/costs.go`, and the rules in [admission's page](../internal/node/admission/README.md#a-flood-is-not-read). They replace a rate of bytes, a share of a thread for decoding, and a cap on arrivals, each of which had its own unit.
A handshake is paid out of what the member can spare, or else the caller saves it up, so it never makes anyone else wait. A served request is refunded twice, which pays for its bytes with no second account.
Whose a handshake is shows only at its end. So strangers as a whole yield. At first they got a quarter of their threads while the poller left calls unread, and what that gained by itself was not measured. Now they [begin at the poller's pace](blackout.md).

## What it gained

`drill hostile --full --attacks ...` ran on 16 cores of a quiet machine, beside another on the other 16. Each figure is one run of ten members. The p99 of a quiet spell was 11 to 12 ms.

| Attack | Honest p99 at `8f12718`, ms | Requests that doors read in a second |
|---|---|---|
| `health`, `handshakes`, `control`, `half-frames`, `flap`, `refused-puts` | 63, 87, 66, 74, 70, 49 | Up to 18,000 |
| `half-messages`, `dear-calls`, `garbage`, `abandon`, `slow-reader`, `json` | 112, 116, 119, 145, 179, 211 | Up to 110,000 |
| `memory`, `idle-calls`, `unread-calls` | 262, 484, 1,683 | Up to 17,000 |
| `reads`, `old-votes`, `false-claims` | 242, 735, 1,072 | 405,000 to 531,000 |

No honest payment failed, no server passed 751 MB, and `old-votes` caused one election. The last two rows showed three wrong prices:

- A call over gRPC or JSON cost 4, and now costs 24.
- Each of six doors may waste 60,000 requests a second, and they all went to two leaders to be refused. Such a refusal now costs 8 more. Payments are spared, since [a lower rate](floods.md) made storms outlast their load.
- A vote that no open payment awaits is sought on the leader's disk, and cost 1 there. It now costs 4.

## An ordinary request

A profile of a machine that was only a door, with 4,000 terminals and 3,000 payments a second, had 45% in system calls, mostly one write for each answer. Decoding took 5%, the router 11% and allocation 4%. Nothing there was changed, since fewer writes would mean longer waits.

## What is still missed

The honest p99 was to at most double, and does not. One payment in a hundred is 120 ms of an attack, and ten members begin theirs with thousands of handshakes, and a first batch from each caller, on the servers' own processors.
