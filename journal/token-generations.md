# Fencing tokens after a restore

**The problem.** A lost cluster went on granting after its backup was taken, so the backup's token counter is behind. Storage outside
Tollgate remembers the highest token that it has seen. A restored cluster must never issue one of those again, or a lower one.

The backup cannot say how high is high enough. Restore Monday's backup, use the new cluster, lose it, and restore Monday's again: the
input is the same, and the answer must differ. The same goes for restoring Monday's after Tuesday's. So the fact must come from outside the backup.

**What we got wrong.** We first took it from the clock: tokens started at the microsecond of the restore. Outside testing took one cut under a clock 30 days ahead.
Restoring it started tokens 30 days ahead, and the next restore, under a true clock, issued lower ones. The simulator has bad clocks, but it never restores.

We then put a generation in the new cluster's file. An independent check emptied that cluster's servers, ran `tollgate restore` again, and got the same tokens.
Anything that a server reads from its bundle or the backup is the same the second time.

| Option | Why, or why not |
|---|---|
| Add a constant, or one generation, to what the backup has | The same backup gives the same tokens twice. |
| The clock | Above. Nothing can check it. |
| A random start | Below 2^53, half of all restores would go backwards. |
| Record each restore in the backup's folder | Another backup, or a copy of this one, has no record. |
| Record it in the operator's home folder | On another machine it is wrong in silence. |
| Always ask the operator for a number | Under stress, people repeat last time's command. Kept only for when the files are lost. |
| Take it from the last cluster's folder, and put it in the new cluster's file | The same servers can be restored twice. |
| Take it from the operator's folder, and give it to the running cluster | Restoring again needs another. **Chosen.** |

**The choice.** A shard has a *generation*, 0 if it started empty, and issues only tokens between generation × 10^13 and the next multiple.
A restore leaves it none, and it serves nothing until it has one. `tollgate activate` creates a file for the next generation in the cluster's folder, syncs it, and only then sends that generation to every shard.
It never sends one from an earlier run, even one that failed, since it cannot know whether the servers were restored in between. A crash can waste a generation, and cannot use one twice.

The call carries a warrant that the folder's authority has signed. At first it did not, and any operator who ran servers could take the last generation behind the folder's back.

`init --restore` needs `--replaces`, the folder of the last cluster. Operators already keep that folder safe, because it has the authority's key.
The new folder goes on after the old one's last generation, and the old one gets a file that names its successor. A folder with that file is refused, so clusters form
one chain, whichever backups they start from. A folder of an unrelated cluster, or one older than the backup's, is refused too.

`tollgate up --restore` alone is a rehearsal. It should not use up the real cluster's folder, so it cannot be activated.

**The numbers.** The command line and the Go types write tokens as JSON numbers, and JavaScript or `jq` may round those above 2^53, about 9.007 × 10^15.
That leaves 900 generations of 10^13 tokens for each shard: 31 years at 10,000 grants a second. A shard that reaches the end refuses new claims,
and activating again gives it the next range. A power of ten lets an operator read the generation off any token in an outside database.

**What remains.** Three mistakes cannot be detected: using a copy of the folder from before its last activation or replacement; a `--generation` that is too low but above the backup's;
and leaving an `activate` retrying while the servers are used, emptied and restored. Nor does anything stop the old servers. See [the procedure](../docs/restore.md).

`TestNoSeriesOfRestoresRepeatsAToken` plays an operator who restores any backup, names any folder and restores the same servers again, twenty times over.
