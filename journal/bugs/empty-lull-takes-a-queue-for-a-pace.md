# A lull that refuses nothing takes a voter's queue for its pace

**Kind:** other promise. **State:** fixed. **Found by:** a review before version 4, whose figures these are.

**How it showed.** Two storms came 10 s apart, with the voter nearly saturated between them. In each of 6 runs, 298 to 347 payments timed out, where P133 promises a prompt `voter_behind`.

**Cause.** A lull holds payments back only after a refusal in the last 2 s, but is judged either way. If it held none, the votes come no sooner, and the queue's delay is learnt as the voter's own.

**Fix.** A lull is judged only if it refused a payment.

**Test.** `TestNothingTimesOutInASecondStormWheneverTheFirstBegins` tries 200 pairs of storms, of which 10 failed before the two fixes.

**What it leaves.** The review's own trial of this fix left 2 of 540 modelled cases, in which the second storm starts inside the lull. Asking for a refusal just before the lull too failed `TestAVoterThatIsMistakenForBehindIsSoonFreed`.
