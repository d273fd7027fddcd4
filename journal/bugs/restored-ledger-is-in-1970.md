# Until its activation, a restored ledger counted its days from 1970

**How it showed.** A tester killed every server under load, recovered the cluster, and compared each account's `spent_today` with its postings. In two runs of three, some had counted more than they had paid.

**Cause.** A restore puts the id clock at the start of a generation, and it gets a date only after the activation. Meanwhile links deliver and deadlines pass, and the ledger went by that clock.
So a hold that timed out gave nothing back to its limit. Worse, a debit that was on its way in the backup passed any limit that it fitted alone, and replaced the day's count. And an order whose commit was on its way could be paid again.

**Fix.** The ledger's clock is the later of the id clock and the entry's date. At any other time that is the id clock.

**Test.** `TestTheRulesHoldBetweenARestoreAndItsActivation`, in `internal/shard`. Before the fix it paid an order twice, and took 115 from an account with a limit of 100.
