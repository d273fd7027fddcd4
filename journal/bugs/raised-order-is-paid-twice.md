# An order whose hold had been raised was paid twice

**Kind:** wrong answer. **State:** partly fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A hold with `once_within_ms` was raised, and captured after that time. The same order committed again at once.

**Cause.** The replaced hold's abort began the order's time, and the raise had no order.

**Fix.** From version 3 a raise inherits the order, and the old hold's abort names it as the heir. The time begins when the last hold ends, if any of them has paid. Otherwise the order is freed.
A shard's first entry of version 3 gives each raise that is authorised already the order of its first hold, and tells the payee's shard. If only history has that hold, it takes the raise's own reference, which both clients copy, for an order of 30 days.

**What is left.** A raise from version 2 that was written by hand without its hold's reference, if that hold's id is older than the id window at the upgrade. Also one that changed its payee, and one whose order [another id still has](older-raise-takes-a-paid-order.md). And the void of such a raise [may not know](void-of-an-older-raise-keeps-its-order.md) whether an earlier hold had paid.

The first has no fix while `Apply` reads only its shard's rows and entries. Once the hold is in history and version 2 has forgotten its order, no row has the reference. So the rows are the same whatever it was, and only refusing all of that member's orders for that payee would be safe.
A leader could read the hold from history or the archive, and log what it finds. That was not built: until it had, the payee's shard would have to refuse those orders, for as long as the archive was away.

**Test.** The story `raises`, and `TestARaiseFromVersion2HasItsOrder`. The simulator follows an order through captures and raises. `TestAnOldRaiseWithoutItsReferenceHasItsOrder` is expected to fail.

**Tried and dropped.** On paper: counting an order's open parts in its row. With one raise at a time, which ends with its hold, naming the heir is enough.

**Cost.** Two bytes in each abort between shards, and one more kind of message. An old raise from version 2 keeps its reference for 30 days after its capture, even if its hold asked for less or for nothing.
