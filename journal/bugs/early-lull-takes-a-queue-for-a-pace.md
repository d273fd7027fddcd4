# An early lull takes a voter's queue for its pace

**Kind:** other promise. **State:** fixed. **Found by:** a review before version 4, whose figures these are.

**How it showed.** A storm's first refusal fell within about 0.25 s before a multiple of 10 s on the id clock, and a second storm followed. About 430 payments timed out after 10 s, where P133 promises a prompt `voter_behind`. It showed in 5 runs of 6.

**Cause.** `foundNoQueue` compares the quickest votes before and after the lull. The queue was still growing before it, so the two match, and the queue's delay is learnt as the voter's own.

**Fix.** No conclusion is drawn from a lull that starts within a second of the first refusal.

**Test.** `TestNothingTimesOutInASecondStormWheneverTheFirstBegins` tries 200 pairs of storms, of which 10 failed before the two fixes.
