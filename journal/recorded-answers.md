# Recorded answers bind a restored cluster

## The problem

A restore goes back to the newest point that all shards share. Logs and disks often have more, and `later.jsonl` listed it, but the new cluster was told only the revocations.
So [an id that three disks had as cancelled committed](bugs/known-abort-commits-after-a-restore.md), and [a lawful second payment of an order was taken for a duplicate](bugs/replayed-order-shuts-out-its-successor.md).

## The rule

The activation reads `later.jsonl`, and gives every shard its share before any serves. It is in version 4.

| Listed as | The shard |
|---|---|
| Aborted, and nowhere committed | Gives the id the same outcome, terms and total, whether it is absent, pending, authorised or `lost` |
| Committed, and later `lost` | Keeps it `lost`, since its payer may have used a new id |
| The same, but a hold with listed draws that stand | Keeps it for those draws, and refuses any other and its capture. It ends with the last of them, or once the gap is passed |
| Committed or authorised, with a reference that is paid once, unless a later id took that while it had it | Lets it have the order beside another id of the same list, or one that paid before the point and whose time was over |
| Part of a tail that may have been replaced | Nothing, since nobody need have been told |

The rows go once every shard has passed the gap. The record of acts leaves the ids out.

Until its activation, a restored shard commits nothing: its links rest, and a payment whose debit waited for a lock that the restore ended is *parked*, and does not time out. Otherwise it would commit as the servers start, though its payer is known to have cancelled it.

No entry before version 4 can hold the answers. So the first call that has any upgrades the dormant shards, and is refused if a server is down or old. `activate --keep-version` leaves the answers out instead, for an operator who needs the way back to the earlier release. If a debit waits at such a point, [the restored rows ask for parking](bugs/waiting-debit-outruns-a-recorded-abort.md).

A raised `max_lease` is the same problem for leases. A shard that ships its log keeps to the old limit until the place has the entry that raised it.

## Options that lost

None was measured.

| Option | Why not |
|---|---|
| Apply the listed commits too | Their other legs may be lost, and a restore to a time is meant to undo them |
| Put the answers in the restored rows | A place's point is replayed by each server, so the list would have to travel with every bundle |
| For an earlier point, write the rows as version 4 | The restore would decide that before anyone knows whether there are answers, and for every rehearsal too |
| For an earlier point, cancel each id in its maker's name | It gives another reason, and does nothing for orders or holds |
| Exempt every listed order from the check | The order looks unpaid after the restore. If it is then paid under a new id, the listed one would pay it twice |
| Abort a hold that was drawn on | Its lost draws could not be made again |
| Rely on a dormant shard's resting links, with no parking | A debit that waited for a lock needs no link |

## What we guessed wrong

That repeating the aborts at the activation was enough. A restore ends every lock, so a debit that waited for one goes on as soon as the servers are up.
And that links deliver as early. They do in the shard's stories, but a real leader rests them until the activation.
