# Answers take over 2 s after a blackout

**Kind:** broken promise (Termination), and a fault of the load. **State:** partly fixed. **Found by:** `drill blackout --full`.

**How it showed.** `drill blackout --full` counted 60 to 3,811 answers over 2 s in six runs. The load ran late too, so nobody knew whose fault that was.

**Cause.** In part the load's. A patched build stamped every call six times: when the load recorded it and wrote it, when the door read it, had its answer and wrote that, and when the load read it.
It ran an eighth of the drill on 4 cores of a busy machine: one shard, 7,800 terminals in three processes, and 1,250 payments a second. The runs alternated.

| | Answers over 2 s, as the load saw them | The door's longest, from the request's write to the answer's | The longest that an answer lay unread | The load's lag, p99 | Dials |
|---|---|---|---|---|---|
| Before | 403; 0; 0; 385 | 1.39; 1.32; 1.33; 1.35 s | 1.35; 0.54; 0.61; 1.21 s | 940; 97; 31; 487 ms | 121,531 to 127,385 |
| After | 0; 0; 0; 0 | 1.52; 1.60; 1.35; 1.33 s | 0.12; 0.18; 0.32; 0.21 s | 18; 31; 22; 21 ms | 122,406 to 126,200 |

No door was late at that size. That was wrongly taken to hold for the whole drill: its runs on 32 quiet cores had 488 to 5,387 late answers, and were not timed in this way. A door holds a call for 1.2 s on purpose while a voter is away, so a load that reads 0.8 s late sees a breach. A load process has one thread, and Go runs what is ready in order, so readers
and writers waited behind handshakes. [The limit of 128 dials](../connecting-the-load.md) leaked just when the process was behind.

**Fix.** A crowded load's handshakes compute two at a time, in the turns that a door uses for its own. One holds no turn while it waits for its server, and its time limit begins with its first turn.
Standbys take no turns. There is no limit on dials any more, so a slow server is spared nothing: the load dials as often as before.
A drill [now fails](../../docs/drills.md) for an answer over 2 s, and is invalid if its load ran late.

**Still open.** At full size, on 32 cores that ran nothing else, the load now keeps time and answers are still late. Most of those that were printed took 2.05 to 3.3 s.

| Commit | Late answers, in each run |
|---|---|
| `e757cdc` | 0, 125, 2 and 0; and three runs that kept only their 165, 97 and 51 violations |
| `88cbd71`, with [the clients' second fix for slow doors](slow-door-reconnect-storm.md) | 325, 890 and 1,302 |
| `2d34348` | 111, 133 and 1,626 |

So that fix may have made it worse. Twelve servers share the machine with the load, and with 125,000 handshakes. Whether the time passes in a door or in the load has not been traced at this size.

**Test.** `TestACrowdComputesItsHandshakesInTurns`. `TestEveryCallIsAnsweredInTimeAfterAFullBlackout` is expected to fail.

**Tried and dropped.** Taking back the cap on what the poller charges for a turn: 259, 130 and 117 were late, in turn with the runs of `2d34348`. A firmer limit on dials had been [tried and undone](../connecting-the-load.md#the-choice), because it made the load gentle.

**Cost.** None was measured. With twice that load on the same cores, in one run each, the load saw 1,183 late answers before and 5 after, and the door's longest was 1.99 and 1.76 s.
So a door that is much shorter of processor time would be late itself. A load of thousands of Go clients in one process has no such turns, and was not timed.
