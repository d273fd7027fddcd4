# The clients' further captures and raises misread their hold

A tester found both in a record of racing captures and raises, on real processes. They were in the Go and Node clients, and so in `tollgate hold`.

**A repeat was called lost.** A hold from before a restore is `lost` however it ends, even if a later capture uses it up or a raise replaces it. The clients read the hold first, so a repeat of that capture was told that its money had not moved.
They now take the terms from the draw's own record. `TestARepeatedDrawIsToldItsOwnOutcomeThoughItsHoldIsLost`.

**A first capture was refused during a raise.** The clients took a hold with less than all of it `undrawn` to have paid its fee, but a pending raise lowers that too. They left the fee out, and got `bad_amount`.
They now try the other terms after that refusal. `TestAFirstCaptureWhileARaiseIsPendingPaysTheFee`.
