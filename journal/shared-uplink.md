# Terminals that share one line

## The problem

In [five minutes at the peak](layout.md), 52,915 clean payments failed while two load machines resent up to 16,500 segments a second. Did the clients keep that going?

[The simulation](../internal/lab/overload/uplink.go) now has one line for all terminals, which drops what would wait over 200 ms, and TCP's doubling pauses. There 500 tills make 40 payments a second, and their line falls to 15 KB a second for 15 s.
**They never recovered.** With the line back at 400 KB a second, they committed 0 or 1 a second for the remaining 105 s, and made 9,000 handshakes.

Pings and repeats were not the cause: a client has one ping open, and sends no new work to a silent server. But every server seemed silent, so each client dialled another every 3 s. A handshake is 4 KB, and few were finished before they were given up.

## The options

These are failed payments, of about 5,200, with a line of 200 KB a second. Each is one run.

| Rule | With standbys | Without | Did both recover? |
|---|---|---|---|
| As it was | 4,851 | 4,682 | No |
| Keep a silent stream for a minute | 4,682 | 4,534 | No |
| Let the waits between attempts double without end, and pause after one times out | 4,745 | 4,650 | No |
| Both | 4,283 | 4,193 | No |
| Reset an attempt that is given up, so that its kernel stops sending | 4,837 | 4,777 | No |
| A budget of five attempts beside a stream or another attempt, which gains one in 30 s | 3,707 | 2,251 | No |
| **The same, gaining one a minute** | 2,548 | 1,358 | Yes |
| A budget of four, gaining one a minute; and with the reset too | 2,564; 1,933 | 1,578; 1,133 | Yes |

With 280 KB a second, the chosen rule failed 1,134 and 832, of which about 600 fell due while the line was narrow. Waits were normal about 35 s after it was mended.

A budget for every attempt, and keeping a silent stream until there was budget to replace it, did better on a line of 120 KB. But a till could then sit out a minute after a blackout, so a client with no stream and no attempt never waits.
The reset needs a change in each driver, and was not built.

## With real TCP

The load's 1,000 terminals made 80 payments a second from another network namespace, through `tc`'s `tbf` with 200 ms of queue. The line fell to 120 kbit/s for 15 s of the 70. These are failed payments of 5,583, in one run each, side by side on a crowded machine.

| The line, each way | `58cd319e` | With the budget | And [TCP's own 200 ms](second-paths.md) before a resend (`20faab5e`) |
|---|---|---|---|
| 2 Mbit/s | 1,216 | 1,175 | 1,090 |
| 1 Mbit/s, which was too little even before it fell | 3,610 | 2,794 | 2,724 |
| Commits a second in the last 5 s of that | 44 | 89 | 84 |
| Segments that the terminals resent | 72,896 | 32,196 | 30,557 |

So the model is harsher than the kernel, and the budget matters only on the narrower line. The longer pause gained under a tenth, and doubles the p99 on a lossy network, so it was taken out again.

## What it leaves

- The line must still carry one handshake for each terminal in 16 s, with room to spare. At 120 KB a second, no rule that was tried there recovered within the run.
- A client that has used its budget leaves a frozen server after 6 s, and not 1, and waits 16 s for a handshake with one. Its standby can be minutes late.
  A tester froze all three doors of 12 real Go tills for 30 s, and later for 10 s, after which only one came back. The worst five tills then waited 7 to over 25 s. Without the budget, none waited over 4.1 s. Each was one run.
- TCP itself is slow to recover when thousands of thin streams share a full queue, whatever clients do. With the budget, [a starved load machine still stalled](layout.md#what-it-came-to).

## What we got wrong

- We first backed off within one search. But each rare welcome began the count again, and the new stream was silent a second later.
- A budget of 30 s seemed enough until prompt welcomes were given back. It had only been used up by the tills' first connections, ten seconds before.
