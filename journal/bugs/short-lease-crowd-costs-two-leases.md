# A crowd of dead waiters that asked for short leases cost two of them

**Kind:** broken promise (minor). **State:** fixed. **Found by:** a tester of the fix for [dead-crowd-costs-two-periods](dead-crowd-costs-two-periods.md).

**How it showed.** 15 dead waiters stood before a live one. It waited 6.4 s if they had asked for a minute, but 10.1 s if for 5 s, and 12.1 s if for 6 s.

**Cause.** The first one's lease ran out just before the crowd was found silent. The next was then granted one that was firm for 6 s more.

**Fix.** When a lease from the queue runs out with no sign of its waiter's life, the next has only what is left of its firm time. If it is to last longer it must be accepted, however short it is.
The leader no longer takes a turn for a sign of life, and drops a silent waiter as soon as its lease is not firm. The firm time is fixed at the grant, so nothing that anyone was told is taken back.
The live waiter then waited 6.2 s whatever the crowd had asked for, and 7.1 s after an election.

**Test.** `TestADeadCrowdCostsOneGracePeriodWhateverLeasesItAskedFor` in `internal/node/leader`, which also checks what `Inspect` promised.

**Tried and dropped.** On paper: having every lease from the queue accepted, which costs each hand-over of a hot account a round of the log. Logging who has been quiet for a while, which misses a crowd whose first lease is shorter than that.

**Cost.** After a lease of 6 s or less has run out, the next waiter may need one more call and one more round of the log. Until then `Inspect`, `Watch` and `CheckToken` may promise no time for its lease. A hand-over after a release is as it was. The rules and a claim's row changed.
