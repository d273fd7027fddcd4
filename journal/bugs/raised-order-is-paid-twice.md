# An order whose hold had been raised was paid twice

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A hold with `once_within_ms` was raised, and captured after that time. The same order committed again at once.

**Cause.** The replaced hold's abort began the order's time, and the raise had no order.

**Fix.** From version 3 a raise inherits the order, and the old hold's abort names it as the heir. The time begins when the last hold ends, if any of them has paid. Otherwise the order is freed.

A raise that is open from version 2 has no order, and its holds may be in history, which `Apply` cannot read. A shard's first entry of version 3 guesses from its rows, and from the raise's own reference.
From version 4, `upgrade finish` replaces that guess. A router follows each such raise back to its first hold, and looks in the payer's postings for a capture. The shard logs what it found, and tells the payee's shard.
The command returns only then, so if the archive is away, only it waits. Until it has returned, such a raise is as the earlier version left it.

A raise that changed its payee in version 2 has no order, since an order is to one account. One whose order another payment has paid meanwhile [leaves it with that](older-raise-takes-a-paid-order.md). If history has expired a hold, the guess stands.

**Test.** The story `raises`, and `TestARaiseFromVersion2HasItsOrder`. `TestAnOrderSurvivesAnyRaisesBeforeAnUpgrade` draws chains of raises and captures across versions 2 and 3. `TestFinishingAnUpgradeTracesOlderRaises` has real servers.

**Tried and dropped.** On paper: counting an order's open parts in its row. With one raise at a time, which ends with its hold, naming the heir is enough.
Also on paper: having the version's first entry carry the list. A shard rises as soon as it hears of a higher version, so each would have had to stop until it had read the archive.

**Cost.** Two bytes in each abort between shards, and two more kinds of message. `upgrade finish` reads each older raise's holds, and its payer's postings since a day before the first.
