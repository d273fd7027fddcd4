# `pay` exited as refused after its payment had committed

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** With standard output on a full disk, `pay` moved the money and exited with 1, so a script would pay again. `cancel` exited with the code for "had committed".

**Cause.** A failure to print was a plain error, and every plain error is 1.

**Fix.** The printer gives every such failure the code 4, "unknown", after which a script repeats the same id. That covers the commands that only read too: 1 from `payment find` or `check-token` is also an answer. `budget set` does the same if it cannot read back what it set.

**Test.** `TestAPaymentThatCommitsNeverExitsAsRefused`.

**Cost.** None.
