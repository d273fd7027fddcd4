# With two sites, a removal put two of a shard's replicas on one host

**Kind:** other promise (P440). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** The loss of that host then stopped a shard which had outlasted it a moment before.

**Cause.** A plan was refused only if the cluster had had no weakness at all.

**Fix.** Each step compares, for its own shard, the hosts and sites that can stop it, by replicas and witnesses together. `grow` compares each child with its parent in the same way.

**Test.** `TestOneWeaknessExcusesNoOther`, `TestEveryRouteIsSafeAtEachStepAndEndsFromAnyOfThem`.

**Cost.** With two sites, a shard is not spread to a group whose majority is in the other site.
