# A voter that was catching up had payments refused long after its storm

**Kind:** other promise (P133). **State:** fixed. **Found by:** CI.

**How it showed.** `TestAGatewayThatIsOfferedThriceItsBestKeepsNineTenthsOfItAndRecovers` failed now and then: a few payments were refused over 5 s after its storm.
We first blamed a crowded machine. But it went by the clock: of ten storms, the three that ended 4.8 to 5.2 s past a multiple of 10 s failed, and the other seven passed. A trace put the late refusals in a lull.

**Cause.** [Lulls](../voters-that-are-behind.md#thinking-or-a-queue) begin at those multiples, and any refusal in the 10 s before brought one. It cut a queue that was already shortening down to one second's work.

**Fix.** A lull holds payments back only if one was refused in the last 2 s. So its refusals end within 4 s of a storm's.

**Test.** `TestAVoterRecoversInFiveSecondsWheneverItsStormEnds`. In the earlier tests of the model the id clock stood still.

**Cost.** In 30 modelled overloads, of five seeds each, one case had more time out: 2 of about 12,000, where none had. Two cases had fewer.
