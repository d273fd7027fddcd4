# A brief burst tipped the cluster into a collapse that its clients sustained

**Kind:** broken promise. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Six servers on one core, and 6,000 terminals with a burst of three seconds. 1,055 clean payments failed, there were 22,390 resumed handshakes where 6,000 are due, and the median wait was still 4.4 s ten seconds later.

**Cause.** Clients took a slow door for a dead one. They swapped after 200 ms and closed after a second, and each move brought a handshake or an arrival, and every open call again, to a door that was just as slow.

**Fix.** A client looks for evidence that the silence is general. While its standby is silent too, it waits about 5 s. A standby that answers slowly must prove four times as fast as the main stream.
For 10 s after a late ping, or after leaving a silent server, the client gives a ping up to eight times as long, or twice while a lease or a place in a queue is at stake. A standby that answers promptly still takes over after 200 ms.
The same burst then failed no payment, with 6,149 handshakes and a median wait of 23 ms.

**Test.** `slowness.txt` in `internal/clientcore/testdata`, which both clients run.

**Tried and dropped.** Putting off the ping too: an ignored attempt was then not noticed in time. Being as patient with a stream that has no window: in the simulation of overload its unread backlog only grew, and an impolite terminal was never answered in time again.

**Cost.** A client with no working standby may stay up to 5.9 s with a server that dies soon after a slow spell, where it stayed for one.
An attempt that a slow server ignores may be made again a little later: after 4.8 s in `silence.txt`, where it was 4.6 s.
