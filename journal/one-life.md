# One life for each cluster, and every place alike

## The problem

Two rounds of fixes for single cases left seven more bugs in `provision`, each of which lost confirmed payments or let two clusters pay. They had three causes:

- A cluster could be restored and activated twice under one id, so no mark could end its first life.
- `recover`, `init` and a restore by hand each guessed which cluster had run last, and each watched and marked other places.
- Nothing told a practice from a disaster.

## The rules

1. **A cluster is activated from its restore once.** Servers that go back to that point are sent to `recover --replaces`, which keeps or lists their payments, and marks them.
2. **Every restore asks every place the same questions,** in `places.go`: does any cluster of this origin ship there, what is the highest generation, and who is unmarked?
   It reads, marks, and looks again. Marks that it cannot leave go in the bundles. Only a rehearsal is exempt, since it writes nothing.
3. **Only an operator's word marks a cluster.** `--stopped` is that word. `--replaces` is too, if the cluster's own place or all its doors bear it out.
4. **Only a flag lets the earlier terminals in.** The exception is `up --replaces`, which restores and starts a cluster on one machine, and has no step for that flag.

## Options that lost

| Option | Why not |
|---|---|
| Keep second lives, and give each a mark | Every reader of a place would need to know lives as well as clusters. The path also dropped payments with no list |
| Always carry the marks in the bundles, unasked | A practice on a network that is cut off would stop the real cluster once it was joined again |
| Always need `--stopped` | Every documented recovery would break, and the flag would be typed by habit |
| Ask the doors twice, in place of the second look | It misses servers that came and went |
| Mark before reading | A restore that then fails on a wrong flag would have ended the old cluster for nothing |
| Read the first place in place of a lagging mirror | The new servers would depend on the region that is failing. So the mirror is caught up |

One case cannot be told apart: `--replaces` with a copy of the real folder, while every real door refuses connections. That is a disaster by every sign, and by the operator's word.

## Special cases in provision

| | 71c58930 | Now |
|---|---|---|
| Marker files | 12 | 4, and `recovery.json` |
| Functions that choose places for a restore | 6: `otherAddresses`, `lastCluster`, `prepareFence`, `checkUnused`, `CheckNotShipping`, `recordInEarlierPlaces` | 1: `listPlaces` |
| Rules for a paused door | 2: `checkStopped` in `recover`, and `checkStoppedOrFenced` | 1: `checkDoors` |
| Ways to leave a mark | 2: with the old folder, and by hand | 1: `mark` |
| Ways to let terminals in | 3: a flag, a salvage's proof, all of a shard's lists | 2: a flag, and `up` |
| Rules for servers that are restored again | 3: the grown, the missed shard, the revoked | 1: refused |
| Tests for a used generation | 2, which differed | 1: `lacks` |

The package grew from 2,557 lines to 2,989, since it now also looks again, catches a mirror up, and bundles marks.

Of the four markers that stay, operators copy `REPLACED` and delete `UNLISTED`. `PENDING` and `FIRST-RUN` are in a folder that is not yet whole, so no record can be trusted there. The old files are read until the record first changes.

## What we guessed wrong

That a cluster shows in its place by its bases. A practice began in the seconds before the first, and was let in. The register names a cluster from its start.
