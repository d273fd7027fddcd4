# Promises that are weaker than the third release's

**Problem.** A weaker page is no fix, and version 4 rewrote most pages. So a model that had written none of it read every changed line of the documents at `3733f8fe` against the 632 promises of `71c58930`. It ran nothing, and checked no promise whose words were unchanged.
It also listed [what version 4 adds](../internal/lab/outside/PROMISES-4.md).

Fifty were weaker. One was withdrawn by name (P489), and nine had only lost their sentence. Fifteen have a proof:

| Promises | Proof |
|---|---|
| P7, P20, P117, P147, P150, P225, P419, P420, P421 | [majority-needs-its-witnesses](bugs/majority-needs-its-witnesses.md) |
| P211 | [machine-restored-with-its-memory](bugs/machine-restored-with-its-memory.md) |
| P13, P96 | [dead-waiter-keeps-a-lock-for-an-outage](bugs/dead-waiter-keeps-a-lock-for-an-outage.md), which shows that some bound is needed, and not this one |
| P64 | [one-clock-behind-moves-deadlines](bugs/one-clock-behind-moves-deadlines.md), which assumes that no other machine is in reach |
| P331, P620 | [wrong-clock-moves-the-day](bugs/wrong-clock-moves-the-day.md) |

## With no proof

Each of these is a bug, until it is mended or its owner narrows it.

| Promise | What is weaker | State |
|---|---|---|
| P21 | If a server cannot write to `learnt`, [old disks can revive a moved seat](bugs/old-disks-revive-a-moved-seat.md) where the third release waited | [Fixed](bugs/read-only-bundle-revives-a-moved-seat.md) |
| P133 | [A voter that thinks 1.5 s longer](bugs/voter-that-slows-is-refused.md) can be refused, and one that slows to a fifth has more time-outs | Open |
| P125 | A heading `Amount (€)` in Windows-1252 was read, and is now refused with what to save it as | Chosen: no encoding is guessed |
| P121 | A shard also waits for the place of backups if all its servers were [stopped together for the upgrade](bugs/copies-from-before-finish-skip-the-wait.md) | Open |
| P9, P216 | [Bursts](bugs/burst-makes-answers-late.md) and [plain calls](bugs/plain-calls-lose-their-wait-for-credit.md) are answered late. The third release did that too | Open |
| P22 | [A resumed leader that restarts](bugs/fork-that-costs-two-logs-needs-a-vouch.md) can need a vouch, and [a starved cluster](bugs/starved-cluster-never-elects.md) may never elect | Open |
| P413, P414 | A replica can [stay stopped after a full disk](bugs/full-new-disk-leaves-a-replica-stopped.md) | Open |
| P288 | On a full line, a client takes 4 s to leave a dead path, and not 1 s | [A trade](shared-uplink.md) |
| P232 | A handover lengthens a short lease by up to 4 s | [A trade](keeping-leases.md) |
| P210 | Some open bugs have no test | Open |
| P710 | The tests take an hour on two cores, and not twenty minutes | Open |
| P713, P714 | An idle payment misses 3 ms, and the comparisons with other systems are of older code | Not measured again |

## Chosen, and not narrowed by name

| Promise | Now |
|---|---|
| P365 | Closing a client gives its leases back |
| P376 | A heading that may be meant for a missing column is refused |
| P375, P402 | `tollgate lock` needs `--no-namespace` in most containers, which the tutorial and the recipes do not say. Their test sets it there |
| P442 | Removing a server needs shard 0 |
| P501 | A mirror follows a restore only once that has marked the earlier cluster |
| P436 | A swamped leader that also loses packets stays |
| P145 | A gateway that listens for its member is shown that member's previews |
| P669 | The example banks allow the fees that they know |
| P100 | A stranger's credit to a screened account shows its owner |

## What we guessed wrong

That recorded answers had weakened a promise, since they do not bind every restore of an earlier point. At `71c58930` none bound at all. [It is a wrong answer](bugs/restore-forgets-answers.md) all the same.
