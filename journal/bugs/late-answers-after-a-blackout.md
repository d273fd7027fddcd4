# Answers take over 2 s after a blackout

**Kind:** broken promise (Termination), and a fault of the load. **State:** fixed in the simulation, and not yet run at full size on a starved host. **Found by:** `drill blackout --full`.

**How it showed.** `drill blackout --full` counted 60 to 3,811 answers over 2 s in six runs. The load ran late too. Once it kept time, there were still up to 1,626, on 32 cores that ran nothing else.

**Cause.** A patched build stamped every call six times: when the load recorded it and wrote it, when the door read it, had its answer and wrote that, and when the load read it. There were three causes.

1. **The load read late.** A load process has one thread, and Go runs what is ready in order, so its readers waited behind handshakes, for up to 1.35 s. [The limit of 128 dials](../connecting-the-load.md) leaked just when the process was behind.
2. **A door began to count when it read a call.** A quarter of the drill on 8 cores showed this. In the rush, one poller had 0.6 s of processor time in 2 s, and its server's handshakes had 1.4 s. Calls lay unread for up to 1.3 s,
   and were then held on purpose for as long as any other: 1.2 s while a voter was away, or 1.7 s before a refusal.
3. **Members' shares put most of the delay on a few calls.** With the second cause mended, and a fifth more load, those lay unread for 1.7 to 2.4 s.

**Fix.**

1. A crowded load's handshakes compute two at a time, in the turns that a door uses for its own. There is no limit on dials any more, so a slow server is spared nothing.
2. The poller takes all the kernel's news on each pass, and so knows since when a socket has had something to read. That time comes off the leader's hold, down to 100 ms, and off the wait for a refusal.
   The router gives up 1.7 s after the call came, with `overloaded` and the fate unknown, since `unavailable` would make the client move.
3. Sockets that have lain unread for half a second go first, for up to half of the reading time.

| Late answers, in each run | Before (`43b0987`) | With the second fix (`4d5a5a6`) | With the third too (`fdf4546`) |
|---|---|---|---|
| [Full size](../../docs/results/runs.md#drills-blackout), in turns | 0, 0, 38; 478, 8, 65 | 0, 0, 0 | 0, 0, 0 |
| A quarter, at a fifth more than its rate, on a crowded machine | 1,103, 69, 5, 983 | 0, 296, 38, 41 | 0, 0, 3, 0 |

The second fix made [a burst on starved servers](slow-door-reconnect-storm.md) fail more payments. Clients allowed themselves more new work for each answer that came within 2 s, and a slow door now says "pending" within that time.
So only a lasting answer counts now. The runs above are from before that change. With it, two more of the quarter had no late answer.
Nor had three at full size of `3b3c120`, which failed 0, 1 and 3 payments. In turn with those, `43b0987` had 212, 67 and 23 late answers.

**Test.** `TestACrowdComputesItsHandshakesInTurns`, `TestUnreadCountsFromWhenTheBytesCame`, `TestTheBackendIsToldHowLongACallLayUnread`, `TestTheTimeThatACallWaitedAtItsDoorCounts`,
`TestTheTimeThatACallLayUnreadBringsItsRefusalForward`, `TestWhatHasLongLainUnreadGoesFirstForHalfOfTheTime`, and `slowness.txt` for both clients. The whole case is `tollgate drill blackout --full`, which needs 32 cores, and fails for a late answer.

**Tried and dropped.** Refusing a parked call after 1.5 s, to leave more room: in the simulation of overload, goodput among impolite terminals fell below its bound.
Taking back the cap on what the poller charges for a turn: 259, 130 and 117 were late. A firmer limit on dials had been [tried and undone](../connecting-the-load.md#the-choice), because it made the load gentle.

**It came back.** On a quiet but slower machine, with about 7% steal, two valid runs of `70296d68` at full size had 172 and 152 late answers, with 42 and 114 violations. Those shown took 2.05 to 2.2 s, and were `unavailable`.
The load's own sending was up to 420 and 449 ms late. So calls were stamped again, in half of the drill on 10 cores of a crowded machine. There were three more causes.

4. **The load still wrote and read late.** The history has a call from before its write until after its read, and each waited for a part's one thread, which handshakes and dials kept busy.
   The slowest call of one run was `unavailable` too: 204 ms before the write, 13 in the socket, 1,517 at the door, and 160 before the read. This fits the runs at full size, but those were not stamped, and at half size it made no answer late.
5. **A call that had left the socket lost its age.** TLS reads ahead. If the door then rested, as it does for a long batch, and more came meanwhile, what TLS held passed for as young as that.
   One run had 72 late answers, in which a gateway's calls had waited 1,190 ms and were counted as 727. The stamps fit this cause and the next, and cannot tell them apart.
6. **A full socket holds calls back in the caller's kernel,** where the door cannot see them. A gateway was seen with a closed window after 136 KB.

For the fourth, each part of the full drill has three threads, so that one is free of handshakes. Calls are timed as before. For the fifth, a batch is as old as the read that brought it: `TestACallKeepsItsAgeThroughARest`.

| In each run of the half at its full rate, for calls that took over 1 s | One thread | Two | Three |
|---|---|---|---|
| The most that the load added, with 12 parts, ms | 465, 301, 413, 370 | 140, 134, 96, 123 | 165, 95 |
| With 8 parts | 394, 392 | 346, 282 | 232, 299 |

The door missed up to 548 and 574 ms of a call's wait in two of the twelve stamped runs of the half before the fifth was mended, and at most 57 ms in the seven after. None of those seven had a late answer.
The threads take processor time from the servers in the rush: doors greeted 4,055 and 4,684 of the stampede in time, against 7,398 to 8,837. So figures from before and after cannot be compared.

**That did not cure it.** Three valid runs of `0b91479` at full size had 440, 14 and 0 late answers, with 376, 5 and 0 violations. They were not stamped, so it is not known whether the sixth cause accounts for them all.
A second reader found the drill as strict as before. In those runs doors greeted 43,191 to 48,172 of the stampede in time, against 61,204 and 62,500, and they skip the handshake of a caller that has hung up.

**The sixth cause.** When a door empties a socket that had 32 KiB for 100 ms or more, whatever comes in the next 100 ms is taken to be as old: `TestACallThatAFullSocketHeldBackKeepsItsAge`. That overstates the age of a few calls, which are then held for less time.
We had dropped it on paper for that reason. Larger sockets would let any caller take more of the kernel's memory.
Besides, [a door that is behind now says so](../hints.md), so clients keep their new work and make fewer handshakes. Three runs of `69e3029a` at full size had no late answer. They failed 106, 3 and 6 payments, and recovered in 11.75, 7.75 and 8.75 s, against 5 to 6 s before. Doors greeted only 1,884 to 3,806 of the stampede in time.

**What it leaves.** A door so short of processor time that a call lies unread for over 1.5 s may still answer it late, as [the promises say](../../docs/promises.md). Only streams of frames on Linux know how long a call lay unread.
Calls that a door puts together from several shards, and a feed's wait, still count from when they were read.

**Cost.** At full size, recovery took 4.75 s against 4.5 to 7.5, and 1 to 7 payments failed against 2 to 143. A flood can now have half of a poller's reading time while it is behind.
In `drill hostile --full --attacks flap,repeats` no honest payment failed, before or after. Under ten members' `repeats` their p99 was 415 to 552 ms, against 237 to 757.
The burst may still fail more than it did. With six busy loops on the servers' core, on a very crowded machine whose load often ran late, it failed 9 to 93 payments in six runs before,
398 and 1,958 without the change to the clients, and 0, 2, 5, 23, 348 and 939 with it.
A tester then ran thirteen pairs side by side, on a crowded machine. The fix made a tenth more attempts in the median, and more in every pair. It failed more payments in six pairs, and fewer in four.
On a quiet machine, with [the last change to the clients](ceiling-outlasts-a-short-pause.md), the burst failed none in twelve runs at `43b0987`, and none in twelve at `3b3c120`.

## It is back

Three valid runs at `c47be83` had 199, 69,297 and 5,967 violations, all of them of the 2 s. Their host withheld 215, 502 and 121 core-seconds. Four runs before the beat and the asynchronous writes had none.
Quicker handshakes had been blamed for the late answers at `526c94b`, but these runs lack them.

Calls were stamped again (`b897395f`), in four runs at full size on a host that withheld 62 to 479 core-seconds. Late calls had lain unread for 1.7 to 2 s on average. The outbox added under 100 ms, and so did the load, unless busy loops were added.
A pass of the poller took 0.4 to 2 s, of which it often read terminals for 25 ms. The 8 MiB turns were not needed for that, since `c47be83` lacks them.

7. **Gateways sent their whole backlogs at once.** Each began with a window of 1,024, and a door narrows windows only when it has read late.
8. **Handshakes did not yield when it mattered.** The poller counted as behind for only the first 100 ms of a long pass. In one profile handshakes had 8.6 s of processor time, and the poller 3.
9. **A gateway got 16 KiB of each pass,** however long it had waited. And when the first leader brought the id clock, the poller wrote to every stream at once.

[The fixes and their runs](../blackout.md#taking-on-only-what-can-be-answered) have their own entry. The tests are `TestAfterABlackoutSlowDoorsAreGivenOnlyWhatTheyCanAnswer`,
`TestHandshakesBeginMoreSlowlyTheLongerCallsWaitAndNeverStop` and `TestAConnectionThatGoesFirstForItsAgeHasALongTurn`.

**It stayed on a starved host.** No window is less than one call, and a pass writes all that it owes before it reads again. So a door that is starved enough falls seconds behind its own terminals, and its leaders' answers wait too.
Calls then time out and are repeated. Beside other programs that took much of the machine, six runs at full size had 2, 299, 978, 3,093, 20,992 and over two million late answers. Four did not recover, and in the last two the load itself was late or was stopped.
`TestAfterABlackoutOnAStarvedHostNoAnswerIsLate` is that case.

In that test, tills send 10,500 calls in the first second of the starving, before most have been told of it. Their pings and 2,000 handshakes then take most of the doors' time. These were tried in the model, and dropped:

| Change | Slowest answer, s | Payments ended, of about 18,000 |
|---|---|---|
| None | 4.8 | 1,456 |
| No second deadline for a call that is late already | 4.8 | 1,456 |
| A first window of 1 in a rush | 4.7 | 913 |
| Clients that never ping or move | 4.1 | 4,893 |
| Refuse a `Pay` that lay unread for 300 ms, with a pause of eight times its wait | 2.7 | 2,530 |
| That, and the window of 1 | 2.4 | 13 |
| Both, with clients that never ping or move | 1.8 | 282 |

Only the last is in time, and it serves almost nothing.

## The last cause

10. **Repeats.** Of those 10,500 calls, about 8,500 were repeats of payments that had been refused while there was no leader.

Now [a door recalls what it has refused](../recalls.md), at its own pace. The test's slowest answer is 1.54 s, and 6,990 payments end in it. Clients of the third release still repeat, and a door that cannot even refuse one call from each of its tills in 2 s is still late.
