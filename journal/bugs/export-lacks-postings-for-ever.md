# The pages did not say that an export lacks each shard's newest postings, however old

**Kind:** a misleading document. **State:** fixed, in the pages alone. **Found by:** a tester of the operator's tools.

**How it showed.** One shard had 10,040 accounts, made 400 payments, and was quiet for 30 windows. Its export had all the payments and none of the 840 postings, so the page's query for balances gave nothing.

**Cause.** A start replays about as many postings as the shard has accounts, so `Ledger.Sealable` keeps those in the live state. It also seals only whole blocks of 256. The pages named only age as a reason for not being sealed.

**The system keeps its promises, and only the pages misled.** P60 is that an export has every *sealed* posting and payment once, and it has. The other postings are not lost: statements and feeds give them, and backups have them.

**Fix.** No behaviour changed. [history.md](../../docs/history.md#querying-history) says which postings stay, what the query's balances are, and where to read the rest. The README's limits and the row for `segment_rows` say so too.

**Test.** `TestAQuietShardSealsItsPaymentsAndKeepsItsNewestPostings` pins both bounds that the page gives. It passes on the earlier code too, since only the pages changed.

**Tried and dropped.** Only on paper: having a quiet shard rewrite all its accounts' pages, and seal a part of a block. That changes the rules and what a segment may hold, and a busy shard's export would still lack as many.

**Cost.** None.
