# Auditing history without reading it

An audit proved that each balance follows from its postings by adding all of them up again. With 50 million payments on a shard it had not ended after
11 minutes. Once segments were sealed and their rows deleted, it would also have been wrong. It must now cover all of history, and read only a bounded part.

## What to carry

A balance for each account, as of the last audit, is 1.25 million numbers. One is enough. Each posting says where it found its account (the previous posting,
and the balance less the amount) and where it left it. Add the hash of the second, and take away that of the first. Along an unbroken account everything cancels but the last
position, which the live state must start from. This is the trick of offline memory checking. Outcomes were already compared as sums of hashes, so a segment's *tally* is four numbers.

## Where to keep it

| Option | For | Against |
|---|---|---|
| In a file of the auditor's | The servers need nothing new | A new machine reads everything, and a daily audit reads a day: 48 GB at peak |
| In the log, after each audit that passes | Any machine can go on | The same day's reading, and an audit would write to what it checks |
| **In each segment's row, logged with its hash** | No audit reads a segment, however long ago the last was | Sealing decodes each payment. A tally cannot say which row is wrong |

The first two were not built. The tally is computed from the rows as they are written out, so it is as independent of the state machine as the audit was. It is under the chain's hash.
`audit --full` computes it again from every replica's copy, and reads the rows themselves where the tallies do not add up.

## The live state is still large

`BenchmarkAuditAndBackup` has one shard of three servers, with 1.25 million accounts and 3 million payments in its live state. Each figure is one run, on 32 cores with a load average of 35 to 60.

| Readers | Audit | Backup |
|---|---|---|
| A fifth of a core | 92 s | 32 s |
| Half a core, with two replicas sharing the sums, and one buffer for a whole scan | 27 s | 22 s |

I had expected that leaving history out would be enough. It was not: comparing replicas alone took 5 s of processor time, and over half of all the work was reading rows from Pebble.
What half a core costs the wait of payments on a server that has only one has not been measured.

## Backups and restores

A backup keeps the segments of the earlier one in its folder, and replaces its live state. Sharing segments among several backups would need counts of references, and seven folders do as well.
Segments are copied as files, and their hashes are computed again on arrival, since a damaged one would otherwise be kept for ever. Encryption is [age](https://age-encryption.org), to
public keys, so the machine that takes backups cannot read old ones. Checksums are of the encrypted files, so it can still verify them.

My first plan ended a restore's gap at the new cluster's first generation. But the same servers can be restored twice, and the second time loses that generation too. So the
activation ends the gap, and the folder notes which activations followed a restore, to hand the gaps on.

A restore keeps the authority, so certificates carry a generation. That keeps servers apart, and new credentials away from old servers, and a client that has met the new cluster away from the old.
Nothing can tell a terminal with old credentials and no memory that a cluster has been replaced, short of changing its files. For that there is `--new-authority`.
The price of keeping it is that revocations since the backup must be made again.
