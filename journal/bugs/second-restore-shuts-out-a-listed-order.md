# A second restore forgot two lawful payments of an order that the first had listed

**Kind:** lost data (P892). **State:** fixed. **Found by:** a tester of the fixes to restores.

**How it showed.** A restore listed two payments that had one order in turn. Before both were repeated, the cluster was restored again, to its newest point. The second, whose id had been made early, was then `lost` for good.

**Cause.** [Our own fix](second-restore-revives-a-shut-out-order.md) had each restore drop the orders that an earlier one listed. We took that for a small cost, and it was a loss.

**Fix.** The rows stay, and each names the restores that listed it. Two pass each other if one list had both.

**Test.** `TestOrdersThatOneRestoreListedAreNoDuplicatesAfterTheNext`.

**Cost.** None beyond that fix's.
