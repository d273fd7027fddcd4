# One member could keep everyone's dead waiters in their queues

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** One member abandoned 18,000 waiters a second, within its budget. After 35 s, 97 of another member's 100 dead waiters were still queued, and the rest had each been granted a lease.

**Cause.** A sweep dropped the first 8,192 of the silent, in order of terminal, twice a second. That is fewer than members may add, so high numbers were never reached.

**Fix.** All that a sweep finds are dropped, 8,192 in each entry, with no wait between the entries. The next sweep begins only then, so nobody is passed over. One that is heard from meanwhile keeps its place.

**Test.** `TestOneMembersSilentWaitersDoNotKeepAnothers` in `internal/node/leader`.

**Cost.** A shard full of dead waiters logs up to about 50 such entries in a row.
