# An order whose hold had been raised was paid twice

**Kind:** wrong answer. **State:** partly fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A hold with `once_within_ms` was raised, and captured after that time. The same order committed again at once.

**Cause.** The replaced hold's abort began the order's time, and the raise had no order.

**Fix.** From version 3 a raise inherits the order, and the old hold's abort names it as the heir. The time begins when the last hold ends, if any of them has paid. Otherwise the order is freed.

**What is left.** A raise that was authorised before the upgrade has no order. Its first hold's terms may be only in history, which `Apply` cannot read.

**Test.** The story `raises`. The simulator now follows an order through captures and raises.

**Tried and dropped.** On paper: counting an order's open parts in its row. With one raise at a time, which ends with its hold, naming the heir is enough.

**Cost.** Two bytes in each abort between shards.
