# An idle voter stayed for ever on servers that were lost

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

Also leads L28 and L30.

**How it showed.** The servers of a voter's standby and main stream were frozen, or cut off, one after the other. The voter never moved, and payments that needed it timed out. A `Pay` that had been told "pending" hung in the same way.

**Cause.** Nothing pinged an idle standby, a main stream that had one, or a listener that could have none (L30). A door that was cut off sent terminals away only once (L28), and never in a cluster of one shard.

**Fix.** Every idle listener pings after 6 to 8 s, and pings its standby after 18 to 30 s. A door that reaches neither a leader nor a majority of the servers sends listeners and standbys away every 5 s.

**Test.** `standby.txt` in `internal/clientcore/testdata`; `TestAnIdleVoterRecoversWhenItsStandbyIsLostToo` in `client`; `TestADoorSendsAwayEveryListenerAndNoOtherStream` in `door`.
The second at first took the last address dialled for the standby, which is wrong once the two streams have changed places. It now takes the open connection that is not the main one.

**Tried and dropped.** Only on paper: passing over a door whose welcome names no leader. After a blackout that is every door, so it would multiply the handshakes.

**Cost.** By arithmetic, 100,000 idle listeners send 18,000 pings a second in place of keepalives. While no majority of the servers is in touch, each listener makes a handshake every 5 s. Neither was measured at full size.
