# A distant terminal took its round trip for a slow door

**Kind:** other (minor). **State:** fixed. **Found by:** a tester of the fix for [slow-door-reconnect-storm](slow-door-reconnect-storm.md).

**How it showed.** With no fault, 60 payments at once, whose voter took 2 s, took 4.3 s from 150 ms away and 8.3 s from 300 ms. Before that fix they took 2.2 and 2.3 s.

**Cause.** Any ping that waited 100 ms set a ceiling on new work, and only one under 125 ms lifted it.

**Fix.** Both clients take their round trip off the time of a ping. They put it at the least of 400 ms, half of the handshake, and any call or idle ping since. The same payments then took 2.2 and 2.3 s.

**Test.** The script about a distant terminal in `internal/clientcore/testdata/distance.txt`, which both clients run. [The ceiling has since gone](../hints.md).

**Tried and dropped.** On paper: the quickest ping. Any batch answers a ping, so that can be far less than a round trip.
Counting every answer: both clients make one up when they dial, which put the round trip at nothing.
Leaving idle pings out: terminals that had connected to crowded doors, and made no call since, kept the whole 400 ms. The burst then failed 3,955 payments, beside 269 before this fix.

**Cost.** A client whose handshake was slow at the door sees slowness up to 400 ms later, until a call or an idle ping is answered sooner. One that is over half a second away still holds work back. No format changed.
