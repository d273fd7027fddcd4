# Doors do not act on a leader's refusals

## The problem

Both a door and a leader can refuse a request in an overload. A refusal by the leader costs more, because the request has crossed the network by then.
In a storm the leaders refused more than the doors did, 23,000 a second against 21,000. A door learns nothing from a leader's refusal, and goes on widening [its window](overload.md).

## The options

The storm ran alone, with 165,000 payments offered a second, on one 32-core machine. Rates are in thousands a second.

| Version | Committed | Refused by doors | Refused by leaders |
|---|---|---|---|
| No change (`3524dd4`), twice | 46.6 and 49.5 | 21 and 18 | 23 and 28 |
| [Full entries skip the batch interval](full-entries.md) (`9b08ae0`). | 47.1 | 39 | 11 |
| A leader's refusal also narrows the door's window by an eighth (`4b58633`). | 51.5 | 44 | 5 |
| The same, with [a faster sort and compressor](overload-costs.md), twice | 51.0 and 56.7 | 47 and 43 | 6 and 6 |

The narrowing looked good, but it was unfair. A leader refuses a member that has used **its own share** of the queue, while a door's window belongs to **everyone**.
An independent check showed this. One gateway flooded a shard for 10 s, while another member's gateway paid 2,000 a second. The program was not kept, so these numbers
record why we decided, and are no evidence about the present code.

| | Honest payments committed within 2 s, of 20,000 | The smallest window |
|---|---|---|
| `3524dd4`, three times | All | 1,024 |
| With the narrowing, three times | **5,464, 7,183 and 6,079** | 36 |
| With only the narrowing taken out, twice | All | 1,024 |

## The choice

The narrowing was removed (`8c01587`). If a door is ever to refuse on a leader's behalf, it must refuse only the member that the leader refused.

## What we got wrong

- We reasoned that a narrower window refuses the heaviest member first, and did not test it. No drill noticed. The storm's hostile gateway soon exceeds its refusal budget, and nothing there measures the members' shares.
- We believed a gain that was noise. Two drills with the narrowing committed 55,000 and 51,000 a second, where two before it had 42,000. But they had not alternated, and an hour later five more committed 40,000 to 47,000.
