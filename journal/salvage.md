# The way back from a disaster

**The problem.** There were two ways back. A restore lost everything since its backup: in one trial, 134,600 payments in 13 minutes. An accepted loss took one shard back while the others remembered, and was behind five known issues. The guide had seven steps, one of them with ten instructions.

**The decision.** There is one mechanism, in [ops/salvage](../internal/ops/salvage). Whatever is left of a shard is a *course*: rows at one point, from a backup or a disk, and the entries that lead on from there, from shipped logs or a disk's own. Each shard is replayed by the real `Apply`, and the checksums that its leaders logged verify that. The result starts a new cluster, as a backup always has. A restore from the store is a salvage with no disks.

## Which cut

| Option | For | Against |
|---|---|---|
| The entries below one id clock | It is always consistent | It takes healthy shards back even if no link was touched. It needs rows from before that time: a backup, or [a fallback](bugs/disks-alone-cannot-be-salvaged.md) |
| Every shard's end, if the links agree | It keeps the most, and needs no backup | Under load, links agree only if nothing is missing |
| **The ends, and otherwise the clock** | Both come from one pass, since Pebble keeps a snapshot at the clock | |
| Cuts kept on every replica, every ten seconds (on paper) | It needs no store | Each forces a flush, and none outlives the disks |

If the links disagree at that clock too, some shard went on after it had lost data. The salvage then tries the next earlier time, down to the backup's own cut. Disks go back only between two leaders, so the end of each term is among those times. A cut is judged by its links alone, even if a shard knows of its loss.

## Who replays

`init` replays every shard, to check the links before it marks the old cluster as replaced. It writes each shard's last entry into the cluster file, and [stores the cut](mirror.md) in the place. At first each server replayed its own shard again, so that a restore wrote nothing to the one copy that is left. That is now only the fallback. Putting the cut in the bundles would make them gigabytes.

## What is claimed

A report gives one time for each shard: the date of the last entry in the cut that is known to have been applied. Whatever was confirmed before that date precedes that entry in the log, so the claim is true of any disk.

| Option | Why it lost |
|---|---|
| Prove that nothing is lost, from a majority of replicas and witnesses | It was the rule until version 3. It is a claim about disks that nobody has seen. Incarnations, syncs and sightings each narrowed [the case of an old copy](bugs/salvage-believes-an-old-copy.md), and [booting the copy](bugs/started-copy-passes-for-a-true-disk.md) beat all three |
| The date of the last entry that is kept | A leader that is cut off logs it after its successor has confirmed a payment |
| Two times, one for "kept" and one for "kept or listed" | The second is false after a fork that only the links show. Members need only the first |
| **The last entry that was applied** | Its price is that members check their last payments after every recovery |

After [a fork](bugs/salvage-keeps-the-longer-fork.md) the time is before the first thing that only the other side has, and no later than that side's end. A shard that knows of a loss which nothing dates claims no time at all.
One case is beyond any report. If all of a shard's disks went back and ran on, and no link, place or other disk that is given saw the first history, the input is byte for byte that of a shard which was idle meanwhile.

**Whatever was read is kept or listed.** A log's unconfirmed tail is kept, since the last payment before a crash is always in one. If a witness knows of a later leader, it is listed as `unconfirmed` instead. It is dropped only if shipped entries differ from it.
A later cluster that is passed over is listed as a fork's other side is. One that an operator passes over with `--cluster-id` is not, since it may be a practice.

### Special cases

Counted in `ops/salvage`, without its tests.

| | At 71c58930 | Now |
|---|---|---|
| Reasons that a report gives for a loss, with "Nothing is lost" | 9 | 4 |
| Ways to find a disk or a witness unfit to count | 13 | 0 |
| Exceptions to keeping terminals out | 1 | 0 |

The thirteen were: a mark of a move, a move in the folder, four signs of an old copy, no life, a lost memory, a decayed log, a folder set aside, a blank witness, and a witness that has left, by its mark or by the folder. Three things are newly listed: tails, later clusters, and disks that give no cut.

## Measured

`tollgate drill disaster`, with three shards on four cores of a machine whose load average was about 75. Each run restores twice from the store alone, and gives the worse figure.

| Seed | Offered payments a second, besides the drill's own | `lost_window_ms` | `restore_s` | `salvage_s` |
|---|---|---|---|---|
| 1 | 200 | 74 | 2.5 | 0.7 |
| 2 | 200 | 675 | 2.6 | 0.8 |
| 3 | 4,000 | 977 | 2.6 | 1.1 |

Those logs were seconds long. With a minute's, of 307,260 payments, `recover` took 4.0 s and 7.9 s of processor time, and one server's `restore` then took 3.3 s on one core.
At that rate, six hours of the peak would take over 20 minutes in each of the two passes, given a core for each shard. That was not measured.

## Wrong guesses

- That a proof could let the terminals in. A suspension may be in force on only some shards, or on a disk that nobody gave. Now only an operator does.
- That `recover` could tell from a silent server that it still had to be restored. After the activation, that advice would erase live data.
- That a new cluster could always inherit the archive. A local cluster's lies in its own folder, which its owner may delete, and a disaster may take a place of any. So `init` lists the archive, and leaves there only the segments that have enough copies.

**At full size, the drills have shown nothing yet.** Each ran three times at 20cf0de, on one 32-core machine whose host kept its processors waiting for 220 to 1,428 s a run.
`drill lost-disks --full` was invalid each time, since its own load ran late. It had 610, 3,347 and 0 violations, all of them answers that took over 2 s.
`drill disaster --full` had not ended when each run was stopped, at 200 s. I guessed that a replay hung, but the drill is only longer than that. At 0473d051, with `--rate 500 --untimed` on four crowded cores,
it ended with no violation. Each of its four rounds took 63 to 100 s: about 30 to open two million accounts and connect the terminals, 22 to 25 of load, and 17 to 28 to restore 48 servers.
