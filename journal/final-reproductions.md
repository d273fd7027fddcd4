# The review's reproductions, on the last code

**Problem.** The review before version 4 left 158 scripts, each of which shows one bug on real processes. They are not in this repository, and CI does not run them. Of those, 120 were gone at 71c58930, and had not been run since many changes.

They ran on a clean checkout and four cores of a busy machine, most of them five or six at a time. The first pass shared those cores with builds and tests under the race detector. A script shows one case, so "gone" does not show that its kind is fixed.

## Results

Each cell counts the scripts whose bug was gone.

| Group | Scripts | e468ec92 | 24a52a7d | 1ac81e86 |
|---|---|---|---|---|
| Earlier | 120 | 117 | 118 | Not run |
| The core | 7 | 7 | 7 | 7 |
| Restores | 14 | 14 | 14 | 14 |
| Answers | 12 | 12 | 12 | 12 |
| Machines | 2 | 2 | 2 | 2 |
| Overload | 3 | 2 | 2 | 2 |
| Controls of the core, restores and answers | 33 | 32 | 32 | Not run |

No script showed lost data or a wrong answer. These are all that were not gone:

| Script | Result | Then |
|---|---|---|
| [plain-calls-lose-their-wait-for-credit](bugs/plain-calls-lose-their-wait-for-credit.md) | **Present** in 4 runs of 14 at e468ec92, and in the one at 24a52a7d | It is open again, and no regression. In turns, it showed in 3 of 8 runs at 71c58930, and 2 of 8 at e468ec92 |
| [burst-makes-answers-late](bugs/burst-makes-answers-late.md) | Could not run, since it needs six cores | With the load on one core instead of three, it was **present** in one run at e468ec92: 5,572 answers took over 2 s. That copy's control passed |
| [move-leaves-a-replica-short](bugs/move-leaves-a-replica-short.md) | Could not run, in both passes | It expects a move to wait for a copied file. A move now begins at once, so the crash that follows stops its payments. See below |
| [job-of-many-processes-outlives-its-lease](bugs/job-of-many-processes-outlives-its-lease.md) | Could not run in the first pass: the job lost its lease of 1 s before the trial began, and was stopped | Gone in five runs of five on quiet cores, and in the second pass |
| The control of [earlier-life-disks-serve](bugs/earlier-life-disks-serve.md) | Could not run, in both passes | It restores one cluster twice, which is [now refused](one-life.md). See below |

## Adapted copies

Each passed at e468ec92 and at 24a52a7d. No second reader has checked these copies.

| Script | The change |
|---|---|
| move-leaves-a-replica-short | Only `from_files: true`. A second copy publishes the move, and at once kills the new server and another replica's, and empties a third's disk. At e468ec92 both also passed with no witnesses |
| The control of earlier-life-disks-serve | It leaves the second restore out, and still needs all 20 payments |
| earlier-salvage-says-nothing-is-lost, second-recovery-says-nothing-is-lost, salvage-believes-an-old-copy and started-copy-passes-for-a-true-disk | These passed merely because a report lacked the words "Nothing is lost". Now every payment that was confirmed before the latest time of any shard must be kept. In each run that time came before the first payment that was lost, so none was due |

Those four alone would pass a report whose time was uselessly early. `TestAnOldCopyHasAllThatPrecedesTheReportedTime` and `TestASalvageFromBeforeTheClusterRanAgainHasAllThatPrecedesItsTime` also need that time to follow a payment that is kept. Someone who did not write those two has read and run them.
Three more scripts mention the words. Two of them ended in a refusal, and the third with every payment kept or listed.

## What is not shown

- The simulator has not been run on 71c58930's rules, so it is not known to find the seven bugs of the core.
- The seeded series of three disasters have no practices, mirrors, stale folders or old servers that return. Those have only tests of single cases.
