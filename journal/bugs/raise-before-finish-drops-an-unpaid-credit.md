# Before an upgrade was finished, a client's raise dropped an unpaid credit

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the core.

**How it showed.** A hold had 20.00 for a carrier. While one raise was pending, a second was authorised without that credit.

**Cause.** The clients took a hold that lacked money for one that had been captured, and counted on version 3's refusal if they were wrong.

**Fix.** Both try with the other credits first, and leave them out only after a refusal. A total that does not cover them is refused, as in the second release.

**Test.** `TestNoAttemptAtARaiseDropsAFeeBecauseAnotherIsPending`.

**Cost.** A raise after a capture takes one more call. Until `upgrade finish` it pays those credits again, as the second release's does.
