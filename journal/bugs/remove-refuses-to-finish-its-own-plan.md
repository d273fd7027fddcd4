# A removal that was cut short refused to go on

**Kind:** other promise (P147). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** With 15 servers on nine hosts, the repeat said that the result would be weaker, and left the cluster half moved.

**Cause.** It chose its groups afresh, greedily, from where the replicas then were.

**Fix.** The target is kept in the folder's `plan.json` until it is reached, and each step follows from where its shard is. A command for other servers, or after a server or shard has been added, chooses its own. If that finds no groups, it moves only what must leave.

**Test.** `TestEveryRouteIsSafeAtEachStepAndEndsFromAnyOfThem`, `TestARemovalThatWasCutShortEndsOnlyWhenTheServersShowIt`.

**Tried and dropped.** Checking the target's witnesses against each point on the way. In 2 of 8,000 random layouts the middle was better than both ends, and the rest was refused.

**Cost.** None.
