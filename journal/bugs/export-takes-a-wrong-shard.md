# An export took a history folder for any shard's

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `tollgate export --shard N` accepted any N. One folder could be exported under two numbers, and its postings were then counted twice.

**Cause.** A segment does not name its shard, and nothing checked the flag.

**Fix.** The number must be that in the label of the data folder in which the history lies. And no export writes a segment with postings or payments that its folder has already as another shard's. A tester found that at first only postings counted.

**Test.** `TestAnExportRefusesTheWrongShard`.

**Tried and dropped.** On paper: telling the shard from the segment's accounts. That needs the number of shards, which an export does not know.

**Cost.** An export lists its folders once more for each new segment. A copy of a history folder with no label beside it is still [taken at the operator's word](unlabelled-copy-is-trusted.md) the first time.
