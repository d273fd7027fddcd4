# A spread put a witness on a replica's host on its way

**Kind:** weakened protection. **State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** In 5 of 300 random layouts, a round put a shard's witness and replica on one host, though the start and the target kept them apart. Had that host been resumed then, the shard could have lost payments.

**Cause.** Only the target was checked for that.

**Fix.** Each step is. Such a step is taken only if the shard has no other way off a server that is leaving, which none of those layouts needs.

**Test.** `TestEveryRouteIsSafeAtEachStepAndEndsFromAnyOfThem`.

**Cost.** A spread may choose a less even target.
