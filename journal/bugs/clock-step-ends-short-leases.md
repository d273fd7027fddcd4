# A step of the wall clocks cost live holders their short leases

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the fix for [resumed doors](resumed-door-repeats-a-refused-call.md), which had made it.

**How it showed.** The clocks stepped 3 s ahead. Three jobs with leases of 1 s were stopped.

**Cause.** A door dates a call by the id clock of a second before. So for a second after a leap, every change had expired when it reached its leader.

**Fix.** A leader leaves out the leaps that its own machine has seen in the last 4.2 s.

**Test.** `TestAStepOfTheClocksExpiresNoCall`.

**Cost.** None for a call that comes in time.
