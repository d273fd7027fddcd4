# A burst from clients that keep to their windows makes answers late

**Kind:** hang. **State:** open. **Found by:** a review before version 4, whose figures these are.

**How it showed.** Five seconds at about three times capacity made 30,990 and 76,336 answers take over 2 s, in two runs on six cores of a shared host. That breaks P9. No outcome was wrong.

**Cause.** A window never shrinks below one call, so thousands of tills are barely held back. The leader waits 700 ms before it refuses, and by then the doors lag on their sockets. The busy leader's round trips also rise, which starts handovers.

**Partly fixed** by [the valves](../valves.md#on-real-servers). Three such bursts had 3, 97 and 0 late answers, against 17,003, 76,885 and 0 without them. The first two were on a starved host. The handovers remain.

**Test.** [Its script](../../internal/lab/bugs/testdata/burst-makes-answers-late/run) is expected to fail.
