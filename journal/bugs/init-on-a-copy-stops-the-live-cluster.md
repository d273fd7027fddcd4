# init --replaces on a copy of the folder stopped the live cluster

**Kind:** an outage, caused by [a fix](old-cluster-still-serves.md) and never released. **State:** fixed. **Found by:** a tester of the fixes for restores, on real processes.

**How it showed.** An operator practised a restore by hand, and every live server exited for good.

**Cause.** Every restore left the mark that stops the old servers, but only `recover` checked that they had stopped.

**Fix.** `init` too asks the doors and watches the place, if the old cluster has one, before it marks anything.

**Test.** `TestThePlaceShowsAnOldClusterRunningAndThenStopsIt`.

**Cost.** Such an `init` takes 2 s more, and is refused until the old servers have stopped.
