# Once a voter was required too, a raise owed the fee that a capture had paid

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the fixes for holds.

**How it showed.** A capture paid the fee, and operators then added a voter. A raise that had the voter aborted as `requirement_unmet`.

**Cause.** Nothing counted as prepaid unless the hold met all of today's requirement.

**Fix.** [A fee is judged by what was paid](second-raise-dodges-a-new-fee.md).

**Test.** `TestANewVoterDoesNotMakeARaisePayItsFeeAgain`.

**Cost.** None of its own.
