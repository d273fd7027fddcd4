# A read said that the next period was open, and a later payment fell in the last

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [paid-into-a-closed-period](paid-into-a-closed-period.md).

**How it showed.** The link between two shards' leaders was cut, and a period was closed. `GetSettlement` said that period 2 was open, and a payment that was made after that answer was in period 1. It happened in 5 closes of 5, and in none without the cut.

**Cause.** That fix held back only the answer to `ClosePeriod`. A read gave the highest of the shards' open periods.

**Fix.** While the shards have different periods open, `GetSettlement` is `unavailable`, and the clients ask again.

**Test.** `TestNoPeriodIsSaidToBeOpenUntilItIsOnEveryShard`.

**Tried and dropped.** On paper: giving the lowest. A payment in period 2 could then be followed by a read which says that 1 is open.

**Cost.** Earlier periods cannot be read during that time either, since every page names the open one. If an accepted loss makes a shard forget a close, that time has no end.
