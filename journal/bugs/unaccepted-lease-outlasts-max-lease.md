# A waiter used its lease without accepting it, and then had all of it

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of leases.

**How it showed.** With limits of 10 s, an owner that had stopped sharing got its lock back after 43 s. The waiter wrote throughout.

**Cause.** A refused `Acquire` was a sign of life, but accepted nothing. Nor did a write. The acceptance then began a whole lease, whatever the owner had done.

**Fix.** Only an `Acquire` that is answered with a standing is a sign of life. From version 3 a write accepts the lease. One that is not accepted runs from its grant, once its waiter loses the right or the hold is lowered.

**Test.** `TestRefusedCallsDoNotKeepALeaseThatIsNotAccepted`, and the story `lowered-leases`.

**Tried and dropped.** On paper: holding every acceptance to the maximum hold. With a short hold, a live waiter would lose its turn in an outage.

**Cost.** A rule of version 3.
