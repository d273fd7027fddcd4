# Connections that a door had closed kept their unfinished frames, uncounted

**Kind:** security. **State:** fixed. **Found by:** `tollgate drill hostile --full`.

**How it showed.** Ten members sent all but the last byte of the longest frame, on every connection, and connected again when closed.
A server reached 1,518 MB on a quiet 32-core machine (`0b914796`), and 1,110 MB on 8 crowded cores (`70296d68`). The bound is 1 GiB.

**Cause.** At its bound, a door closes the heaviest connection and stops counting it. But the frame's buffer was freed only when the poller next came to that connection, and the flood kept the poller behind.
Meanwhile new connections filled the room. `tollgate_held_bytes` stayed at 128 MiB while a heap profile showed 478 MB of such buffers, and the collector lets the heap grow to twice what is live.

**Fix.** Dropping a connection frees its buffer, without waiting for the poller or for the end of a rest. Nothing more is read from it, since what TLS still has may be the middle of a frame.

**Test.** `TestADroppedConnectionFreesItsFrameWithoutThePoller` stalls the poller, and drops a connection that holds a mebibyte.

These are the ten-member rounds of `tollgate drill hostile --full --attacks half-frames`, on 8 cores that other work crowded. There the attack on all six doors was too slow to pass the bound,
so it was also aimed at one door, by a change to `atEveryDoor` that was not kept.

| | Largest server, MB | Honest payments that failed |
|---|---|---|
| One door, before | 1,629; 1,575; 1,678 | 0; 0; 0 |
| One door, after | 637\*; 621\*; 619 | 0\*; 0\*; 0 |
| Six doors, before | 608; 878; 548; 699; 660 | 12; 5; 0; 62; 121 |
| Six doors, after | 547\*; 530\*; 579; 653; 594; 595 | 176\*; 7\*; 63; 288; 24; 98 |

A star marks the first form of the fix, below. With six doors the cores were overloaded, and honest payments failed on both sides, more of them after. These runs vary too much to say whether the fix is why.

The first case was then run again on the whole machine, at `56395fa`. That attack took the largest server to 634 MB, and failed no honest payment. A tester found no fault in about 24,700 dropped connections, under the race detector.

**Tried and dropped.** Freeing the buffer in `drop` itself, which must not wait for a read.

**Cost.** A lock for each read of a frame, and a short goroutine for each connection that is dropped. A closed connection still keeps TLS's own buffers until the poller comes to it.
