# A second reading of the last changes

Someone who wrote none of these changes read each, and asked two things. Is a test that was replaced as strict as before? Could the servers now lose data or answer wrongly?

| Change | Verdict | What could now get past |
|---|---|---|
| [A fork that costs two logs heals with no vouch](bugs/fork-that-costs-two-logs-needs-a-vouch.md) | Sound. No test, oracle or operator is eased. `LedIn` cannot outlive its meaning, since a process that has caught up is lost again only by another resumption. Read, not run | Beyond the budget, a resumed leader beside an old witness and a blank one used to wait, and can now lose an entry |
| A blank witness is not shown in service | Sound. Servers change only what they report. Under load, `status --whole` succeeded within 3 s of each restart, empty disk and move | A local cluster now waits for its witnesses, so no test of real servers strikes while a new one is blank |
| The power cut that loses a disk of each shard gives a vouch | As strict about data. About healing it asks what the budget now promises, and a new fault loses one disk with no vouch. Read, not run | A needless request for a vouch, in that one fault |
| The outside check's ten new seeds | Its rules only grow. The runs are lighter: 100 stories a second for 70 s, where the earlier had 200 for 90 s or more | Whatever needs the heavier load |
| [The test of an overloaded gateway](steady-ci.md) | As strict on a steady host. Its limits are the same, and its storm is never lighter. Read, not run | Servers that take the gateway's processor in the storm pass for a slow host |
| [A swamped voter gets two seconds' work](voters-that-are-behind.md#a-voter-whose-speed-swings) | It only refuses, so it loses nothing. It has [a cost](#what-the-new-rule-for-voters-costs) | |
| The release test's root has `install` | Only a fixture changed | |
| [The layout's second copy](bugs/old-disks-revive-a-moved-seat.md#tried-by-someone-else) | It had two bugs, which are fixed. Its proof holds | |

## What the new rule for voters costs

These ran in the leader's test market, with one seed each. A voter has no queue, is asked 100 times a second, and thinks for 0.1 s. Then that grows evenly.

| It comes to think | Refused before | Refused with two seconds' work |
|---|---|---|
| 1.5 s longer, within 1 s | 0 | 86 |
| 2.5 s longer, within 2 s | 0 | 749 |
| 2.5 s longer, within 3 to 10 s | 0 | 0 |
| 1.5 s longer within 10 s, and then the load triples | 0 | 510 |
| 2.5 s longer within 10 s, and then the load triples | 381 | 2,519 |

Another voter does 200 a second. One member asks for 400 and a second for 50. Then it slows, for 40 s.

| It slows to | Committed and timed out, before | With two seconds' work | And with modesty judged by its best rate |
|---|---|---|---|
| A third | 2,333 and 1,578 | 2,861 and 0 | 2,861 and 0 |
| A fifth | 1,506 and 583 | 1,765 and 68 | 1,117 and 2,184 |
| A tenth | 791 and 1,116 | 677 and 1,006 | 470 and 773 |

## The manual, rehearsed

Six servers of 71c58930, with four shards and a place of backups, followed the changelog and [the operator's page](../docs/deployment.md) word for word, on two cores.

| Steps | Load | Result |
|---|---|---|
| All six to version 4's release, back, forward again, `upgrade finish` and `publish` | 200 payments a second, from the third release's client | 29,911 committed, and no violation |
| An empty disk, a new host, three spares, a move with no file copied, a repair, and `machine remove` | 150 a second | 35,644 committed, and no violation |
| Every server killed, and restored into the same bundles from the place and two disks | One till | All 494 of its payments were there |
| With the fixes of the layout and of witnesses: the upgrade, a new host, a site's old data folders while the old host returned, a repair, and a witness's move before two kills | 200 a second | 33,783 committed, and no violation |

The pages were wrong or silent in four places, which are mended:

- `publish` needs `--dir` and `authority/`.
- After it, the third release's commands cannot read the folder. The till's `pay` failed from then on, until it was replaced.
- The third release has no `status --whole`, so going back needs the new one's command.
- Just after the servers start, `recover` still lists some of them as to be restored.

Not tried: the systemd unit, the image, a mirror, and an export.
