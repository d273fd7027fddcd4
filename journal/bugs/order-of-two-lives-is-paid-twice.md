# After a second restore, repeating `later.jsonl` paid one order twice

**Kind:** wrong answer (P141). **State:** fixed. **Found by:** a tester of the operator's tools, by reading, and shown by a tester of the backups.

**How it showed.** An order was paid, a restore undid that, and it was paid under a new id. A second restore to the same point listed both. Both were repeated, and both committed.

**Cause.** [Any two listed payments of one order](../recorded-answers.md) were taken for lawful ones of one history.

**Fix.** Two that had the order at the same time cannot be of one history, so only the later is recorded. The other is judged as any lost id is, and whichever comes second is a duplicate. Lines do not name their history, so this goes by their times. A payment with no such reference has nothing to compare, and [is safe only if it was `lost`](second-restore-revives-a-lost-payment.md).

**Test.** `TestPaymentsThatHadOneOrderAtOnceAreNotBothRecorded`.

**Cost.** If a clock was set back between two lawful payments of one order, they may be judged by their ids alone, as before version 4. The activation keeps each listed order's reference in memory.
