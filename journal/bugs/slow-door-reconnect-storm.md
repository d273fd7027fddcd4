# A brief burst tipped the cluster into a collapse that its clients sustained

**Kind:** broken promise. **State:** partly fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Six servers on one core, and 6,000 terminals with a burst of three seconds. 1,055 clean payments failed, there were 22,390 resumed handshakes where 6,000 are due, and the median wait was still 4.4 s ten seconds later.

**Cause.** Clients took a slow door for a dead one. They swapped after 200 ms and closed after a second, and each move brought a handshake or an arrival, and every open call again, to a door that was just as slow.

**Fix.** A client looks for evidence that the silence is general. While its standby is silent too, it waits about 5 s. A standby that answers slowly must prove four times as fast as the main stream.
For 10 s after a late ping, or after leaving a silent server, the client gives a ping up to eight times as long, or twice while a lease or a place in a queue is at stake. A standby that answers promptly still takes over after 200 ms.
The same burst then failed no payment, with 6,149 handshakes and a median wait of 23 ms.

**Test.** `slowness.txt` in `internal/clientcore/testdata`, which both clients run. `TestABriefBurstFailsNoPayment` is the burst itself, and is expected to fail.

**Still open.** On a slower core, which commits about 2,500 a second, the burst still fails payments. Side by side, `bc22278` failed 6,252 and did not recover, `7c2e87b` failed none, and the code with all the later fixes failed 54.
Two more runs of that failed 35 and 281. With the machine's other cores busy, two failed 675 and 2,153, and one with an earlier load generator collapsed, with 18,195 handshakes. What the later fixes added has not been traced.
Without [the rules for a slow majority](slow-shard-never-answers-a-repeat.md), two runs on that busy machine failed 613 and 631.

**Tried and dropped.** Putting off the ping too: an ignored attempt was then not noticed in time. Being as patient with a stream that has no window: in the simulation of overload its unread backlog only grew, and an impolite terminal was never answered in time again.

**Cost.** A client with no working standby may stay up to 5.9 s with a server that dies soon after a slow spell, where it stayed for one.
An attempt that a slow server ignores may be made again a little later: after 4.8 s in `silence.txt`, where it was 4.6 s.
