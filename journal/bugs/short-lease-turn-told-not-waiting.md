# Live waiters for very short leases were told that they did not wait

**Kind:** broken promise (minor). **State:** fixed. **Found by:** a tester of the fix for [short-lease-crowd-costs-two-leases](short-lease-crowd-costs-two-leases.md).

**How it showed.** Five clients, 150 ms away, took one lock in turn for 25 s, and let each lease of 150 ms run out. 40 were granted, and then 130 were told `not_waiting`. There was no fault.

**Cause.** Once the shared firm time was spent, each lease had to be accepted, and ended before its waiter's next call could come. So it passed the spent time on to the next.

**Fix.** A lease of 0.5 s or less never needs accepting. If it runs out unrenewed it still passes on only what is left of the firm time, so a dead crowd gains nothing by it. The same clients were then granted 171 times, and refused never. A lease that is no longer than the round trip is of course over when its answer comes.

**Test.** `TestABriefLeaseNeedsNoAcceptingOnceTheFirmTimeIsSpent` in `internal/node/leader`. `TestADeadCrowdCostsOneGracePeriodWhateverLeasesItAskedFor` has three more crowds, with such leases.

**Tried and dropped.** On paper: starting a lease's time when it is accepted. A dead waiter would then hold the lock for longer than it asked.

**Cost.** A dead crowd may cost up to 0.5 s more. A waiter whose round trip is longer than its lease, and than 0.5 s, can still be told that its lease is over. The rules changed, and no format did.
