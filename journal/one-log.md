# One sync for a machine's logs

**Problem.** Eight replicas on a machine made eight syncs where one might do. We first judged that by processor time: syncs took 6% of the servers', so sharing them would save about 3%, and it was not built.
That was the wrong measure. At the peak on one machine the servers made 10,700 syncs a second, each took 1.2 ms, and the disk could do about 14,000. So a quicker beat only made the waits longer.
With the syncs left out, which is unsafe, the p50 and p99 fell from 51 and 81 ms to 38 and 60. [The beat](beat.md) has those runs.

## The roofline

Eight records of 2,000 bytes, on ext4 in a crowded virtual machine, 500 times each in turn:

| | Time, µs: p10, p50 | Processor, µs |
|---|---|---|
| One record and its sync | 479, 3,141 | 288 |
| Eight threads, each with its own file | 3,438, 9,682 | 2,323 |
| One thread starts all eight with `sync_file_range`, and then syncs each | 3,287, 12,393 | 1,016 |
| **Each is written to its file, and one further file with all of them is synced** | 627, 2,727 | 364 |
| Eight scattered pages of one file, as a witness writes them | 503, 2,794 | 271 |

So the cost is in the flushes, and not in the bytes or the requests. Earlier, `O_DIRECT` had gained 6%, and smaller pages in the cache nothing.

## The options

| Option | Verdict |
|---|---|
| One log for the machine | A replica's folder would no longer be all of it. Salvage, moves, fallbacks and the sync marker rest on that |
| Write each file, and sync only one | No file system promises that it covers the others |
| A journal of writes, which is replayed over the files | A stale write can undo a later one, so it needs epochs, checkpoints, and every write to go through it |
| **Copies of records in a ring, which has a hard link in each log's folder** | Chosen |
| The witness's marks in the ring too | Not built. They already share one file and one sync, and come a trip later than the records |

A record is written to its segment as ever. If several logs have one at once, copies of them are synced in the ring instead. The next start puts those back.

- **A folder still has all of its replica.** Copying, salvaging or moving it takes the ring along. A link can be made only within one file system, so a replica on another disk shares nothing.
- **A segment's bytes are written once,** so any whole copy is right. The ring needs no header and no order, and a log may sync for itself at any time.
- It does so when it is alone, when its syncs take 25 ms, and whenever it grows its file, which is every 256 KiB. That is also the checkpoint. A log that rests writes an empty record before its copies are overwritten.
- If the ring fails, or a log fails while it has copies there, nothing more is written to it. Each log then syncs for itself until the server is restarted.

## What it gains

At the peak with a beat of 5 ms, syncs fell from 10,800 a second to about 4,000, the witnesses' included. A machine with one replica gains nothing.

**By itself it shortened no wait:** the p50 and p99 were 58 and 110 ms with it and 76 and 132 without, among like spells that differed as much. We expected rounds of 2.5 ms, and got 9: see [the beat](beat.md#rounds-that-a-machine-makes-together).

## How it is checked

`TestLogsThatShareSyncsHaveWhatIsCalledSynced` cuts the power at random, while logs write, rest, close and are killed. On real processes, `TestPaymentsThatWereSyncedOnlyInRingsSurviveABlackout` zeroes every record that has a copy.
**The simulator does not run the ring,** since it gives each replica a file system of its own. The rig of real power cuts does, with `POWERCUT_SHARDS=8`.

A copy that decays between a power cut and the next start makes its log seem older, or damaged. A decayed last record in a segment can be told from a torn one, and a decayed last copy cannot.

## Tried by someone else

**Found.** [A copy over one replica's folder wiped the ring of all the others](bugs/copy-over-a-folder-wipes-the-ring.md). Rings now have names of their own.

The rest ran on loop devices with ext4, with eight shards on six servers, under load. A server that does not sync its ring was caught, by the entries that it had lost. No confirmed payment, token or value was lost, and no folder looked damaged:

| Faults | Rounds | Cuts of a machine | Payments |
|---|---|---|---|
| Power cuts, drawn from all kinds but the one below. Nine rounds were after the fix | 31 | 194 | 17,292 |
| Blackouts, repeated while servers start | 13 | 234 | 5,322 |
| A blackout, and then `cp -r`, `cp -a` or `tar` of the data, or one replica's folder put back. Eleven were after the fix | 26 | 156 | 9,490 |
| Devices that fail, and that fail for a moment | 12 | 52 | 4,218 |
| Full disks, after the fix, in a variant that would restart a server on request. None asked | 11 | 31 | 3,626 |

After the fix, a cluster of release 3 was rolled forward by power cuts, blacked out, put back, rolled again and finished. It had no ring before the finish, and kept its 1,783 payments through three blackouts after it.
A salvage from four of six disks after a blackout, with the load paused just before, had the right balances after 1,336 payments.

Two of the rig's faults failed, and neither involves the ring. They are left as they were:

- After a blackout that destroys a disk in each group, shards wait for a vouch, with one replica on each server too. Release 3 healed by itself in both of two rounds. The changelog has that narrowing. The rig's proof can draw this fault too, and so pass for the wrong reason.
- A replica whose new disk was full as Pebble wrote its first manifest stayed stopped after room was made, and asked for a restart. The server's other three went on.

**Not reached.** `rsync`, other file systems, a replica on another disk, and torn sectors. One run of the outside checker split six shards, and spread, moved and removed replicas, under power cuts and failing syncs.
It came through with no panic or damaged folder, but was stopped before it had checked its record. The ring's locks, and the wait for the last replica, were only read.
