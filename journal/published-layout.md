# The layout: in shard 0, and passed from server to server

**Problem.** Only files said who holds what. Tried as an operator would, replacing a dead machine took 18 copies of the cluster file and the authority's offline key. One new limit took six copies and six restarts. Stale copies [have lost payments](bugs/old-cluster-file-drops-the-witnesses.md).
No hardware limit is near: the file has 65 KB at 198 servers and 256 shards, and changes a few times a year.

**Chosen.** The file has three parts, and each travels by the least that makes it safe. Package `layout` has the rules, and no sockets.

| Part | Who may change it | How it travels |
|---|---|---|
| Seats and removals | An operator with the role `servers` | Shard 0 logs an edition, by compare-and-swap. It moves one replica of a shard at most |
| Settings | The authority, since they say where backups go | In the same editions, with a warrant |
| Addresses | The authority, by issuing a certificate | The server tells the others, who pass that on. No log is needed, so a new machine can mend shard 0 |

The shard stores the bytes, and never reads them. So the file's form is no part of `Apply`'s rules. The server that takes the call checks it against the edition that it replaces.

**Two servers compare layouts before they connect.** A layout can go back with a machine. With this rule an old disk works with no server that knows better. [A second copy, in the bundle,](bugs/old-disks-revive-a-moved-seat.md) outlasts a data folder, as a copied file did.
For the same reason a moved witness now waits for all its shard's replicas, and no longer takes its predecessor's word. A server that is wary after a reboot takes no news, or a revoked thief could give it a layout to pass on.

A server also calls one other each second, and all others when it has published. That costs a handshake a second, and one more for each connection between servers.

## Options

All but the first were weighed on paper.

| Option | Why not |
|---|---|
| Copied files | Above. They remain before version 4, and as `from_files` |
| Raft's own changes of membership | They know nothing of witnesses, or of disks that go back. A moved seat is only a lost disk, which is modelled |
| A signed list of machines in each bundle | A certificate already proves a server's number, kind and moves. A list's signature ends with a rotation, and two copies of the folder would number lists alike |
| The edition in the mesh's reports | A report comes only after connecting, which is too late for an old disk. A new server is in nobody's mesh |
| A second copy beside the sync marker | It is lost in a reboot, which is when disks go back. Other users can write there |
| A bundle's settings always win, or never | Every bundle has every setting, so nothing could be published. Or an edit would be ignored in silence. Now the later of the two wins |

## What went wrong on the way

- The plan was to have `upgrade finish` log edition 1. The first change does it, so a cluster that never changes is as it was.
- Some twenty tests hold a move half done by copying the file to some servers. Publishing closes those windows within milliseconds, so they now set `from_files`, and are otherwise unchanged.
- The seeded test first had every server meet only one other, and seed 14 left a server with an old address. An address in a bundle is not passed on, so that a slip in one file cannot spread. The test now has each server call those whose addresses it knows, as real ones do.

- A tester published `proxies` with the operator's own address in it. Every door then refused the command that would undo that. A server now refuses such a file.
- An upgrade under load ([the script](../internal/lab/released/upgrade-and-move)) first failed 262 and 298 payments. Its payers were the third release's program, given the cluster's folder, whose file that cannot read once it has `published`. They now have addresses and credentials, as terminals do. The changelog says so.

## What is left

- The rule above holds between two servers. A packet can come through a relay that is up to a few seconds behind. Nothing here was model-checked, and the simulator does not run it: package `layout` has a seeded test of its own.
- If shard 0 loses editions, and publishes again while every server that had them is silent, there are two layouts. Such servers refuse to connect, and say so.
- A server whose copies of the layout are both damaged, and whose own shards have had moves since its bundle was made, refuses to start until it is given the folder's file.
- A wary server that is behind stays unconnected until it reaches most replicas of a shard, or is given the folder's file.
- A salvage no longer says that nothing is lost, so a stale folder cannot make it hide a loss. It uses the folder's seats only to pass over a moved replica's folder that cannot be read.

## Tried by someone else

All on real processes, on four cores. No bundle got a file, except in the controls.

| Tried | Result |
|---|---|
| Nine servers under 200 payments a second, with `repair_after` at 3 s: kills, pauses, old and empty disks, blackouts, one-way cuts, killed and rival spreads, growth. Two runs, of 36 and 24 editions | No violation in 119,322 attempts, and no clean payment failed |
| Three servers and a door get witnesses and grow to four shards, with kills, old disks and two blackouts | Two runs differed from their record only by one payment that the script itself made. A third had as many violations, and its list was not kept. Three more lost a replica's and a witness's disk in a blackout, or two replicas', and waited for a vouch. A control with `from_files` waited too |
| Servers that were dead when their seats moved return, beside old and empty disks, within the budget. Seven mixes | The shard waited |
| The same with two old replicas, and no witnesses | [It served without confirmed payments](bugs/old-disks-revive-a-moved-seat.md). With `from_files` it waited, as it now does without |
| `recover` with a folder that lacked a repair, a growth and a raised `max_lease`; then a move and `publish` | All was kept, or reported lost. The new cluster waited out the longer lease, and has the folder's limits |
| From the third release and back, with moves and a new server before `finish`; then a move, and a disk from version 3 | Nothing lost. Until edition 1, a stale folder is not brought up to date, and blames the servers |
| `status --whole` straight after a kill | It succeeded 12 times of 12, since the leader had yet to miss the server. It now counts the seats that answer |
| `machine add` in a stale folder | It gave a live server's number again. The twin joined, and put the true replica out of service. That command and `move` now ask the cluster first, if it answers |
| A repair during `grow` | `grow` waited for the former seat until it was stopped. It now ends, and says to run it again |
| A second server dies in a site, after the first was repaired | Its seats were rebuilt on the first, which was dead and the emptiest: only servers with replicas were counted as silent. Now all are. That run, with rival moves, had no violation in 20,023 attempts |
| Eight extreme limits, each published and undone | The cluster served again after each |
| `proxies` that include the operator | Every door shut at once. The manual has the way back |
| A damaged layout in a data folder | A server that has followed a move refuses to start until its bundle has the newest file, though it first logs that it will fetch one |

Not reached: five replicas, a full disk, two layouts after shard 0 has gone back, and a repair before a restore is activated.
