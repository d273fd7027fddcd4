# Recalling refused work

## The problem

In the simulation of [a blackout on a starved host](bugs/late-answers-after-a-blackout.md), 6,000 tills are back before their shard is. Their two doors then become twenty times slower. The slowest answer took 4.8 s.
We counted what each door read and wrote. In the last second of the outage, tills and gateways sent 17,500 payments, of which 2,000 were new. Repeats grow with an outage's length, and they are all on their way when it ends.

**The limit.** A slowed door takes 160 µs to read or write a packet, and 180 to refuse a request. With 2,300 tills that each repeat 2.3 calls, refusing them once takes 1.7 s. So no rule that acts after a call is read can be in time and serve anything.
Nor can a window, since none is less than one call. The calls must not be sent.

## The choice

A door that refuses new work keeps the stream in a list, says `will_recall`, and later says `recall`. The client does not repeat the call until then. There are two such refusals:

- **A shard is missing, and no other door is known to reach it.** The stream is due when the door's reach changes in any way.
- **A till's payment has lain unread for 300 ms,** and both its member and the whole door are behind. The stream is due at once. Gateways are held back by their windows.

Each tick of 25 ms recalls a quarter more streams than the last, from 4 to 512. While connections wait 100 ms or more to be read, it recalls 4 times 100 ms over that wait, and at least one.

| The starved blackout, in one run each | Slowest answer, s | Payments ended by 14 s, of about 18,000 |
|---|---|---|
| Before | 4.81 | 1,624 |
| No handshake while a call has waited 100 ms, and nothing else | 3.99 | 4,698 |
| That, and no word to the streams that wait | 3.79 | 8,269 |
| Recalls after an outage alone; clients wait 5 to 10 s for them | 2.00, and 3.13 if it runs for 20 s | 3,509 |
| Both kinds; clients wait 30 to 60 s; recalls double from 8 | 1.54 | 6,463 |
| **The same, with a quarter more from 4** | 1.54 | 6,990 |

| Other scenes | Before | Now |
|---|---|---|
| A burst of 3,000 tills at slow doors, in three seeds: the slowest answer, s | 2.68, 2.67, 2.70 | 1.37, 1.25, 1.35 |
| The longest wait of a payment, s | 10.6, 10.7, 10.7 | 11.3, 11.2, 11.4 |
| A shard is out for 20 s, and about 990 payments wait: those that have not ended 2 s after its server is back | 498 | 0 |

## What it costs

- A refusal and a recall are three more packets.
- A new payment can overtake one that waits for its recall.
- A client that waits out an outage pings every 2 s. One that a busy door has turned away notices a frozen server only after 9.5 s or more.
- Payments that a live leader refuses for another shard's outage are still repeated, after `retry_after_ms`.

## What we got wrong

- **A short wait for the recall.** With 5 to 10 s, the whole backlog came back by itself while the door was still behind.
- **One recall in each tick at a busy door.** Standbys' handshakes kept the wait just over 100 ms, so 3,000 payments hung while the door greeted strangers. The pace now falls gradually, as that of handshakes does.
- **Doubling the recalls in each tick.** A recalled payment is cheap to read, and its vote and outcome come 50 to 100 ms later. So the door overshot, and turned the same payments away again. The burst took 14 to 16 s, and `TestABurstAtSlowDoorsFailsNoPaymentAndCausesNoHandshake` left 4,155 hanging.
- **Counting a rest as a wait.** The model's first measure of the door's lag included the time that a flood is left unread on purpose. Its calls were then all turned away, at no cost in credit, and goodput in a storm fell from 0.57 to 0.16. Both were mended together.

The model has no pace for handshakes, as a real door has. So if the starved scene runs for 24 s, standbys take four fifths of one door, and answers there took 2.3 s. With a like pace in the model, none took over 1.53 s. Both runs had one recall in each tick.

## Tried by someone else

The control in the simulation was the same tree, with a door that never says `will_recall`. It found two faults, which are mended. The tables above are from before that.

**A door that goes dark in an outage.** A till that waited for its recall took 9.5 s to notice. With a patience of 10 s, 97 of 116 payments failed, against none in the control.
It now pings every 2 s while its door misses a shard. None fails, and the longest wait is 4.7 s, against the control's 4.0. `TestADoorThatGoesDarkInAnOutageFailsNoPayment` is that case.

**A lasting flood.** Turning away had been tried only on bursts. A till that had been refused went on sending new payments, and a refusal costs a slow door nearly as much as a payment, so the door did little else.
In `TestALastingFloodOfTillsFailsOnlyItsOwnExcess`, 3,000 tills offer two slow doors 5,000 payments a second for 16 s, with a patience of 10 s. Another shard is out for 3 s. Each row is one run, and counts failed payments.

| | The flood's, of about 80,000 | A light member's, of 500 | The outage's, of 900 | Two gateways', of 780 | Slowest answer, s |
|---|---|---|---|---|---|
| The control | 31,018 | 3 | 0 | 231 | 1.98 |
| As first built | 65,032 | 403 | 922 | 194 | 1.73 |
| The door turns a stream away only once before its recall | 34,949 | 102 | 769 | 260 | 1.90 |
| A till that was turned away holds its new work | 10,979 | 65 | 800 | 150 | 1.73 |
| That, and turning away only from 800 ms | 16,672 | 85 | 627 | 130 | 1.72 |
| That hold, and the full pace of recalls up to a wait of 300 ms | 60,110 | 299 | 419 | 0 | 3.08 |
| **That hold, and members are recalled in turns** | 11,887 | 0 | 0 | 0 | 1.73 |

The longest wait in the burst of 3,000 tills fell with it, from 11.3 s to 7.2. Clients of the third release do not hold back, and the model has none.

**The starved blackout is in time, but slow.** Run for 60 s in four seeds, no answer took over 1.93 s and no payment failed. But the last waited 31 to 41 s, and 38 to 42 s before these two changes.

**Random faults.** 150 scenes had an outage and up to two more faults, with and without standbys or a balancer. After the first change, none left a payment failed or hanging that the control did not.
In three, the last payment ended 1.4 to 7.3 s later, and in three 3 to 6 s sooner. One of the late ones was traced, to an idle voter at a dark door.

**On real servers,** side by side with `70f7f144` on four crowded cores, the small drills had no violation. `impatient` recovered in 3.75, 7, 7 and 7 s before these two changes, against 2.5, 4, 7 and 7, and in 7 s in three runs after them, as did the other.
Seven is the most that it can show, and the p99 was near its threshold before the fault, so that does not rank them. With one run each, `blackout` recovered in 2 s in both, and `failover`'s longest outage was 173 ms against 172. `lost-site`'s was 165 against 126.

**A real flood shows no gain from the two changes.** Three servers shared a core with two busy loops, and had 3,000 tills and 20 gateways for 12 s, in pairs side by side. No run had a violation.

| Offered a second | Commits a second, before | After | Late answers, before | After |
|---|---|---|---|---|
| 12,000 | 5,814; 6,773 | 6,291; 5,927 | 0; 0 | 0; 534 |
| 25,000 | 4,875; 4,010; 4,137 | 3,340; 3,671; 4,378 | 11,236; 13,362; 8,511 | 13,034; 20,396; 1,896 |

They are worse in three pairs of five. The leaders are starved there too, and we did not count how many calls a door turned away. In a sixth pair, at 25,000, they had 5,146 and 15,484, against 3,410 and 41,434 at `70f7f144`.

## The late answers of `chaos`

At full size on 6 servers and 6 doors, `drill chaos` once had 63 late answers. A patched door logged each call that it answered after 1.75 s, with its time unread and its time since.
Four small runs on four cores, with seeds 1 to 4 at 1,000 and then 3,000 payments a second, had no violation. They logged 259 calls, in bursts at three doors, each of which the drill had frozen, and so excuses.
One of those doors was still answering its backlog 0.2 s after its first such answer. At full size, calls that come just after a thaw may wait behind such a backlog, with no excuse. That is a guess: the full size was not run.
