# No client could raise a hold from version 2 that had been captured in part

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the fix for [an owner's fee](owners-fee-bars-an-equal-raise.md), which had made it.

**How it showed.** A hold had a third leg, and was not anchored on its payer's shard. Each raise aborted as `not_held`.

**Cause.** Such a hold does not know its account's owner, so any repeated credit was let in. Clients leave a credit out only after a refusal.

**Fix.** It is let in only if it is exactly what some member's requirement would ask of that raise. If that member is not the owner, the raise still aborts, and needs terms that leave the credit out.

**Test.** `TestARaiseOfAHoldFromVersion2IsRefusedIfItRepeatsACreditThatNobodyOwes`.

**Cost.** Such a raise looks at every requirement.
