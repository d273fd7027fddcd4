# The first place never heard of a takeover's generation

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes, on real processes.

**How it showed.** The second region was lost too, and a recovery in the first, with the folder that had stayed there, gave a lower token.

**Cause.** A cluster entered its generations only in its own register, which a takeover moves.

**Fix.** Its folder lists the places of the clusters before it, and each activation enters its generation in those that it reaches.

**Test.** `TestTheFirstPlaceHearsOfATakeoversGeneration`.

**Cost.** Each activation waits up to 10 s for an earlier place that hangs.

**A wrong first fix.** A repeated `recover` did not know the new file `PLACES`, and refused its own half-made folder. `TestAnInterruptedRecoveryGoesOnAndNoFlagIsDropped` showed that.
