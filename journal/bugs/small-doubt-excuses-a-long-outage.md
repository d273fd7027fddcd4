# A second of doubt let a payment outlast its deadline by a whole outage

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the fix for one-clock-behind-moves-deadlines.

**How it showed.** Only in the simulator, in one of 411 seeds of `TestDeadlinesHoldThroughLongOutagesAndAWanderingClock` with pauses added.
A payment began while one replica was down and the others' clocks were a second apart. After another outage, the wrong clock was 20 s behind. The payment went on after its deadline.

**Cause.** The shard kept one moment for when its doubt had begun. So all that it later made up, of both gaps, was given back to every payment since the first.

**Fix.** A gap that adds to the doubt has its own moment. Payments that began before it get back at most what was left of the earlier doubt.

**Test.** `TestAPaymentIsGivenBackNoMoreThanWasInDoubtWhenItBegan`.

**Cost.** Two more numbers in the coordinator's row. With three gaps in doubt at once, the first two count as one.
