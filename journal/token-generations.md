# Fencing tokens after a restore

**The problem.** A lost cluster went on granting after its backup was taken, so the backup's token counter is behind. Storage outside
Tollgate remembers the highest token that it has seen. A restored cluster must never issue one of those again, or a lower one.

The backup cannot say how high is high enough. Restore Monday's backup, use the new cluster, lose it, and restore Monday's again: the
input is the same, and the answer must differ. The same goes for restoring Monday's after Tuesday's. So the fact must come from outside the backup.

**What we got wrong.** We first took it from the clock: tokens started at the microsecond of the restore. Cuts were numbered by the clock too,
and a restore checked its own clock against the backup's cut number. Outside testing took one cut under a clock 30 days ahead. Cut numbers only
rise, so every later backup verified and would not restore. The message said to set the clock. Whoever did so started tokens 30 days
ahead, and the next restore, under a true clock, issued lower ones. The simulator has bad clocks, but it numbers its own cuts and never restores,
so it ran neither piece of code.

| Option | Why, or why not |
|---|---|
| Add a constant, or one generation, to what the backup has | The same backup gives the same tokens twice. |
| The clock | Above. Nothing can check it. |
| A random start | Below 2^53, half of all restores would go backwards. |
| Record each restore in the backup's folder | Another backup, or a copy of this one, has no record. |
| Record it in the operator's home folder | On another machine it is wrong in silence. |
| Always ask the operator for a number | Under stress, people repeat last time's command. Kept only for when the files are lost. |
| Read it from the folder of the cluster that ran last, and mark that folder | Repeating last time's command is refused. **Chosen.** |

**The choice.** Each cluster has a *generation*, 0 if it started empty, and issues only tokens between generation × 10^13 and the next multiple.
`init --restore` needs `--replaces`, the folder that `init` made for the last cluster. Operators already keep that folder safe, because it has the authority's key.
The new cluster is one generation later, and the old folder gets a file that names its successor. A folder with that file is refused, so clusters form
one chain, whichever backups they start from. The mark is synced before the new folder is made: a crash can waste a generation, and cannot use one twice.
A folder of an unrelated cluster, or one older than the backup's, is refused too.

No message suggests a number for `--generation`. The obvious one, the backup's plus one, is exactly what repeats tokens.

`tollgate up --restore` alone is a rehearsal. It should not use up the real cluster's folder, so it has no generation of its own, and grants no leases.

**The numbers.** The command line and the Go types write tokens as JSON numbers, and JavaScript or `jq` may round those above 2^53, about 9.007 × 10^15.
That leaves 900 generations of 10^13 tokens for each shard: 31 years at 10,000 grants a second. A shard that reaches the end refuses new claims,
and a restore gives it the next range. A power of ten lets an operator read the generation off any token in an outside database.

**What remains.** Three mistakes cannot be detected: `tollgate restore` run again on the emptied, restarted servers of a cluster that has run; a `--generation` that is too low but above the backup's; and `--replaces` with a folder that lacks its mark,
because it is an earlier copy or was passed over with `--generation`. Nor does anything stop the old servers. [The procedure](../docs/deployment.md#restore) says so.

`TestNoSeriesOfRestoresRepeatsAToken` plays an operator who restores any backup and names any folder, twenty times over.
