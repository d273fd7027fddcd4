# A second restore let an order be paid again under its first id

**Kind:** wrong answer (P141). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** An order was paid, a restore listed that as lost, and the order was paid under a new id. After a second restore, to the newest point, the first id committed too.

**Cause.** A listed payment may pass one that paid before the restored point, as its lawful successor. The first restore's list was still in the rows, and the second restore had moved that point past the new payment. Nor did anything check that the earlier payment's time had been over.

**Fix.** Each row names the restores that listed it, and two listed payments pass each other only if one list had both. And a listed payment passes one in the point only if that order's time was over when it began. That also covers a second restore to a later time of the first cluster, which has the first id and lists the second.

**Test.** `TestAnOrderThatWasPaidUnderANewIDStaysPaidAfterASecondRestore` and `TestARecordedOrderPassesOneInThePointOnlyIfItsTimeWasOver`.

**Cost.** The activation reads a row for each listed order. If the id clock was ahead of the date, a listed payment may be judged by its id alone.
