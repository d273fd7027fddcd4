# Terminals that share one line

## The problem

On 48 machines, a load machine's 15,600 terminals sent 45,000 segments a second when healthy. After a stall they sent 92,000, which was all that their line carried, and went on doing so after TCP's resends had died down. Up to 20,000 clean payments failed.

`tools/line/run`, as of commit `fcf050d9`, shows it on one machine with network namespaces and `tc`. 3,000 terminals make the peak's mix at 480 payments a second, which takes 2.8 Mbit/s each way. Their line has 200 ms of queue, and carries almost nothing for 5 s.
These are packets a second that were offered to a line of 5 Mbit/s, both ways, in one run of `1c8e9ab2`:

| | Requests and answers | Pings | Resends | Bare acknowledgements | Handshakes | Closes | Mbit/s up |
|---|---|---|---|---|---|---|---|
| Before | 2,783 | 408 | 0 | 2,061 | 36 | 4 | 2.6 |
| The first 5 s after | 1,756 | 900 | 5,930 | 4,269 | 1,293 | 223 | 9.9 |
| The next 10 s | 2,807 | 1,102 | 3,087 | 4,319 | 1,758 | 652 | 14.0 |

Repeats played almost no part: a commit still took 5.9 messages.

**The roofline.** A stall of 5 s leaves 5 s of payments. A line that is a share *u* used needs 5*u*/(1 − *u*) s to carry them: 1.3 s at 14 Mbit/s, 3.3 s at 7, and 6.4 s at 5.
TCP's pauses have doubled meanwhile, so some connections sleep for 3 s after the line is back, and for 6 s more if that resend is lost. With clients that never ping at all, waits were normal after 4 s at 10 Mbit/s, and after 18 s at 5, where 470 payments failed (one run each).

## The choice

One rule: what a client or a door sends falls as its answers slow. [The rules](../internal/clientcore/README.md#spare-a-full-line) have the numbers.

1. **A client measures its line's lag,** as the lesser of its last two pings' lateness, and treats that as it does a door that says it is behind. One stall leaves no lag, so [a standby still takes over at once](bugs/standby-late-after-slowness.md). Any prompt answer ends it.
2. **Silence closes no stream until another has proved better.** Closing a standby meant a handshake, two hellos and twice the pings.
3. **A handshake's first packet tests the line.** With two silent streams, TCP must connect within 100 ms and two round trips. On a clear line that costs nothing. On a full one it costs 74 bytes, and not 4,000.
4. **A door checks on invited voters later** while many at their address speak late. It learns that in a second or two, where each till needs two pings.
5. **Terminals' connections resend after TCP's own 200 ms.** A connection learns of a long queue only from its next packet, and with 50 ms it sent that one four times.

## What it did

These ran on an idle machine of 32 EPYC cores, sixteen at a time, three times. Each cell has failed payments, of about 16,400, and then the seconds from the stall's end until every second's p99 was under 250 ms. A dash is not within 23 s.
In the first of the three, the host withheld a quarter of the processors, and several lines filled before their stall.

| Stall; line | `1c8e9ab2` | Rules 1 to 4 | Those, and resends after 100 ms | **All five** |
|---|---|---|---|---|
| The line; 14 Mbit/s | 0, 2, 0; 5, 5, 5 | 33, 0, 0; 12, 4, 5 | 2, 0, 0; 7, 4, 5 | 1, 1, 0; 5, 4, 5 |
| The line; 7 | 1,847, 1,144, 667; –, –, – | 94, 65, 183; 11, 19, 18 | 574, 15, 25; 18, 13, 12 | 110, 0, 2; 13, 11, 13 |
| The line; 5 | 2,549, 2,188, 2,140; –, –, – | 1,900, 997, 1,070; –, –, – | 1,805, 593, 755; –, –, – | 1,600, 354, 342; –, 23, 21 |
| The terminals' process; 7 | 798, 538, 434; –, –, – | 276, 12, 29; 12, 13, 15 | 10, 10, 12; 14, 11, 12 | 11, 3, 32; 11, 10, 14 |

Those builds had the one series of idle pings that is described below, and not yet the minute's memory. **The target of 3 s is missed.** Lines that stayed full now recover, about as well as with no pings at all.

In [the model](../internal/lab/overload/uplink.go), 500 tills have a line that is about two thirds used. These are failed payments of about 3,400, in one run each, with rules 2 to 4:

| The lag stretches pings; swaps; repeats, by so many times | Failed | Normal 45 s later |
|---|---|---|
| 1; 1; 1 | 1,555 | No |
| 1; 16; 1 | 1,167 | No |
| 1; 16; 32 | 1,092 | No |
| **3; 3; 3** | 465 | Yes |
| 4; 4; 4 | 484 | No: it recovered, and filled again |
| 8; 64; 64 | 356 | Yes |

So pings matter most. But with 3, the line filled again on four seeds of ten, and with 6 on one: as it cleared, everyone forgot its lag. Now one late ping will do for a minute after a lag, and all ten recover, with 408 to 526 failed.

## Waking sooner

The rig was built again, as `tools/line/run` of commit `216b37da`: 3,000 tills make 320 payments a second, which take 2.4 Mbit/s down and 2.0 up. The line has 7 Mbit/s and 200 ms of queue.
It was full for about 6 s after the stall, but waits were normal only after 10. The rest was TCP's sleep: a connection that loses one more packet in the backlog has doubled its pause once more.

Linux 6.15 lets a socket bound that pause. **A door now bounds it to 2 s, and the Go client to 1 s while a ping is unanswered.** Both raise the bound to twice a long round trip. Node has no such setting, so its clients have only the door's part.

These are pairs, side by side on four cores of a crowded machine:

| Three runs | Seconds until the p99 is under 250 ms | Failed, of 9,479 | Mbit down in the first 6 s: calls; pings; bare acknowledgements; copies |
|---|---|---|---|
| Before | 10, 10, 9 | 3, 12, 28 | 17.3; 8.6; 6.4; 5.3 |
| **Both ends** | 6, 6, 7 | 0, 2, 2 | 18.3; 8.8; 7.2; 6.4 |

The rest are single runs, three or four at a time, and the machine's noise is as large as some of the differences. Two more runs of the first row took 12 and 10 s, and one more of the second 10 s.

| Bound | Seconds; failed | With 2 s of queue | With 5 s of queue | On 5 Mbit/s |
|---|---|---|---|---|
| None | 10; 4 | Over 19; 14 | 18; 0 | Not read; 50 |
| 1 s at both ends, fixed | 7; 1 | Over 19; 49 | | 12; 16 |
| 2 s at both ends, fixed | 7; 0 | 17; 0 | Over 19; 0 | |
| The client's alone | 9; 0 | 17; 1 | | 16; 33 |
| The door's alone, fixed | 8; 0 | | | |
| **Both, following the round trip** | See above | | Over 19; 0 | 13; 12 |

A fixed bound fills a long queue with copies, which is why it follows the round trip. **That did not make the longest queue clear as soon as before,** in its one run.

**The least time.** Calls and their acknowledgements take about 1.85 Mbit/s down, so the backlog needs 1.8 s on this line, and 2.9 s on 5 Mbit/s. With the usual idle pings it needs 2.6 s. A connection may also sleep for up to 2 s.
So bandwidth does not rule 3 s out on this line, but it leaves room for almost no ping and no copy. **With pings as they are, 3 s is out of reach:** the line is now full until the backlog has gone, and under half of what it carries is calls.
Each till makes about four pings before it has measured its lag. A door could tell the tills at an address that their line is slow. That was not built, since a door cannot yet tell a slow line from voters that think, and the hint would put off a standby's taking over.

## What lost

- **Rules 2 and 3 alone** ended the handshakes, and failed as many as before: 2,217 against 1,917, at 5 Mbit/s on a crowded machine.
- **One series of idle pings for both streams,** with every third going to the standby. It would save a fifth of an idle client's packets, but saved 2% of all at the peak's mix. The first stream's keepalives would have had to be 20 s apart.
- **Keepalives in place of idle pings,** on paper: two packets for three, and two frozen servers are noticed later. Idle pings are a quarter of a healthy line's packets. Only a later notice of a loss of power would cut them much.
- **A budget for handshakes alone** was the first fix. In the model it beat backing off within one search, which each rare welcome began again. It stays for clients with one stream. With none left, they now test the line, and do not wait out the minute.

## What it costs

- While a line lags, and until the next prompt answer, a client takes up to 4 s to leave a dark path. A dead server's standbys are told as soon as ever.
- A site that lost 5% of its packets had [a p99 of 232 ms with TCP's own pause, and 122 with 50 ms](second-paths.md) on all connections. Servers keep the 50 ms between themselves. That was not run again.
- If both of a client's servers are dark, and all others are over 100 ms further away than twice theirs, it finds one only once it has closed a stream: after 30 s if it has a call, and minutes if it only listens.

## What we got wrong

- We blamed handshakes, because the model did, and then TCP, which no client could mend. Most of what TCP resent was our own pings.
- We had tried TCP's own pause before, and dropped it for gaining under a tenth. Handshakes hid its gain.
