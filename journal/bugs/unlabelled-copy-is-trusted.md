# An export takes the operator's word for the shard of an unlabelled copy

**Kind:** suspected wrong answer (P60). **State:** refuted. **Found by:** a developer, as what [export-takes-a-wrong-shard](export-takes-a-wrong-shard.md) left.

**What was suspected.** A copy of a history folder with no `label.json` beside it can be exported under any `--shard`.

**Why it is no bug.** It can, and the files then bear the number that was given: for such a copy the flag is the only source of it, as [the page](../../docs/history.md#querying-history) says. Every posting and payment is still there once.
The mistake cannot lead to a double count or hide another shard's history, since the next export to that folder of either shard's true segments is refused.
Refusing such a copy would leave whoever has nothing else to write a label, which is the same word.

**Test.** `TestAWrongNumberForAnUnlabelledCopyStopsTheNextExport`, and `TestAnExportRefusesTheWrongShard`.
