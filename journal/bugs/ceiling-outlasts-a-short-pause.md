# One short pause of a door held a client's payments back for 10 s

**Kind:** availability. **State:** fixed. **Found by:** a tester of the fix for [late answers](late-answers-after-a-blackout.md).

**How it showed.** A gateway's door was frozen once, for 450 to 900 ms. Then the gateway made 50 payments a second whose voter thought for 3 s, and 10 reads a second.
The cluster was idle and healthy, yet 53 to 55 of 500 payments missed a deadline of 10 s in each of five runs. They were held in the client.

**Cause.** The late ping set the ceiling on new work to one. Only a prompt ping dropped it within 10 s, and the reads' answers kept the stream from being pinged.
Each payment filled a place until its "pending" came, which had raised the ceiling until `65eee0e`, and no longer did.

**Fix.** In both clients, a lasting answer that is as prompt as a prompt ping doubles the ceiling. "Pending" and passing refusals still count for nothing.

**Test.** `TestACeilingGoesThoughOnlyPushesAndPendingAreHeard`, since [the ceiling has gone](../hints.md).

**Tried and dropped.** Dropping the ceiling for such an answer: in two pairs side by side, the burst failed 556 and 301 payments, against 25 and 17 without.
Pinging while the ceiling holds a call back was considered. But whatever is heard next counts as a ping's answer,
so on the busy stream of a slow door the ping would seem prompt, and drop the ceiling just when [it is needed](slow-door-reconnect-storm.md).

**What it leaves.** A stream that hears only pushes and "pending", and never falls quiet enough for a ping, [keeps its ceiling](pushes-keep-a-ceiling.md) for the 10 s. Nothing that it hears tells a slow door from a well one.

**Cost.** A slow door that answers one call promptly by chance doubles that client's ceiling, where it rose by one.
