# After a past jump of the clocks, the id clock fell at each full restart

**Kind:** broken promise. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** The clocks had once been an hour ahead. After 70 quiet seconds and a restart, the id clock was 69 s lower, and a payment could be neither repeated nor cancelled.

**Cause.** Only the wall time made up what had passed since the last entry, and after a jump it is below the id clock for ever.

**Fix.** A new leader adds the time since the last stamp to the logged id clock. So does one that was suspended, or that settles a doubt about the gap.

**Test.** `TestDoorsGiveTheRightIDTimeFromTheMomentThatTheyRestart`.

**Cost.** If most of a shard's clocks jump ahead across an election, the id clock moves by that much even if it was ahead already.
