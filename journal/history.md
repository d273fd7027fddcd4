# Forgetting, without ever paying twice

## The problem

Every outcome and posting stayed in the replicated store, 48 GB a day on each server at peak. With 50 million payments on one shard, a restart
took 11 s, and neither an audit nor the copy to a new replica ended in the 11 and 9 minutes that they were given. Feeds scanned everyone's
postings on the log's goroutine: 200 readers cut one terminal from 4,877 payments to 82, and 1,000 deposed the leader.

To refuse a replay, the state machine had to be able to find any id ever used. That is what kept history in its way.

## What bounds the ids that it must know

| Option | Why not, or why |
|---|---|
| Forget outcomes after a while | A replay then pays twice. |
| A sequence number for each terminal | A gateway has thousands of payments open, out of order, and an id should outlive its terminal. |
| A filter over all old ids | It grows for ever, and each false match makes Apply wait for an archive. |
| **A time in the id, and a floor** | Below the floor nothing starts, so Apply never asks. It costs every client a change. |

## Where the time comes from

The first design took the floor from wall stamps. We modelled the clock before writing code (`spec/clock.pml`), and chose otherwise. If wall clocks jump a month
ahead and come back, a floor that never falls is above every new id for a month. If they only jump ahead, it passes every id in flight.

So ids have a clock of their own, which never falls and is not a date. The floor is that clock's value one window of *lease time* ago. The planted bug
`floor-follows-the-clock` is the simpler rule, and expires a young id.

The clock travels in every packet, and in every batch to a client, for 8 bytes. An idle client gets no batch, so a door sends one whenever the clock leaps. A call can never reach
its leader before its time does. It rounds down: with offsets in whole milliseconds, two servers could push each other ahead with each packet.

**A wrong guess.** We thought that loading the saved clock at a start was enough. A scripted run moved the wall clocks ahead and back, and then cut all power. The saved
rows were from before the jump, the log then raised the floor past it, and the doors handed out times that had already expired. Now applying an entry raises the clock too.

## Who deletes

If the log deleted rows, a replica whose file was not yet written would have to stop applying, or lose them. So the log only says what is
sealed, and each replica deletes when its own file is safe. The price is that disks differ, and whatever compares them must hide sealed rows (`shard.Unsealed`). The sealer reads only what is
on the disk and keeps nothing over a restart, so it has no recovery code.

**A wrong guess.** After 105 million payments the live bytes had grown by a third, and we suspected the catalogue. It was stale pages of accounts, sealed rows that a backup's cut had carried to Pebble's last level,
and malloc's arenas, which held over 300 MB for a cache of 96. Each sealing now compacts the first two away, and there is one arena.

The hash is of rows and not of a file's bytes, so that a release may compress differently.

## Payments that stay open

Holding a segment back until its last authorisation ends would let one terminal stop all sealing for the longest vote timeout. Such a payment goes into a later segment instead.

**A wrong guess.** At first that was simply the next one. But where authorisations last for weeks, every segment has an old one, and a look-up must try them all: 100 in a test with as many
authorisations, where an archive has time for a few. Now only the segments 1, 4, 16 and so on later may have it, and that test reads at most 6. The outcome waits in the live state for its segment.
