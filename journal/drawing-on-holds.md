# Drawing on a hold

**Problem.** A hotel could not add to an authorisation, a second shipment's capture was taken for a repeat, and an underfunded payroll paid 4,500 of 5,000.

| Option | Verdict |
|---|---|
| Let a hold's terms change, and post it several times | Digests, receipts, tallies, audits and repeats all count on one id with one set of terms and postings |
| A batch as a new kind of object | Its own ids, limits and history, for one of the three needs |
| A draw with any anchor | It would race the hold's deadline on two coordinators, as [we feared before](authorisations.md) |
| **A draw is an ordinary payment with the hold's anchor** | Chosen. One log orders it with the hold's end, even through a split |

Only the last was built.

**A hold that was drawn on aborts, as `drawn`.** I meant to let its own capture take the remainder. But its fee may have been paid, so its postings would no longer follow from its terms, and the audit would need its draws. Now history, audits and receipts are unchanged.

**A further capture has no prepare.** The hold has a leg prepared on each of its accounts, so none can refuse. It commits in the entry that proposes it, and its debit travels with the decision.
I first prepared it. Then a closing or a freeze could stop what the payer had promised, and two pending captures could not tell which was to pay the fee.

**A raise is a new authorisation that replaces the old.** A payer's client of the first release sees ordinary terms for the whole amount, so its consent works as it is.

**A draw on a reservation is signed and prepared afresh.** Otherwise a thief could reserve everything before a freeze, and pay it to anyone afterwards.

**The hold's id is in the remittance,** after its other bytes. So other payments keep their digests, `Terms` did not grow, and postings carry it.

## A payroll

`pay --file` stores only a reservation's id for each round, and works the lines' ids out from it. A journal of lines would need a sync before each is sent. To resume, it sends them all again, and the cluster says what became of each.
One round would not do: ids expire after an hour, and an aborted one cannot be tried again.

A gateway paid 100,000 lines in 4.8 s and 4.0 s, on 4 shards of three replicas that shared 4 cores. On 3 shards and 2 cores, beside a mirror, it took 4.5, 4.1 and 4.2 s. Of 61 ways to save one file, 46 paid the same, and 15 were refused with their cause. None was misread.
