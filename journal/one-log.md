# A log for each replica, or one for each machine

**Problem.** Eight replicas on a machine make eight syncs where one might do. One log was to be built if syncs and their wake-ups took over a tenth.

| At `58cd319e`, with 48 replicas on six machines: writing and syncing logs and witnesses' records | Of those machines' time | Of all servers' |
|---|---|---|
| `peak.yaml`, with 32 doors | 10.5% | 6.2% |
| `gateways.yaml`, at 100,000 a second | 6.4% | 6.4% |

Go's scheduler takes 4.5% more of those machines, for all wake-ups together. So at the peak it is just over a tenth of them, and it grows as the beat quickens.

## A cheaper sync

Ten threads each synced 2,500 bytes every 3 to 6 ms, two in each way and all at once, on ext4 in a crowded virtual machine.

| | Processor, µs | Time, µs |
|---|---|---|
| As now: through the cache, in a file that is grown by 256 KiB of zeros | 104 | 791 |
| The zeros are written 16 or 4 KiB at a time, so that the cache's pages are small | 102, 104 | 799, 795 |
| `O_DIRECT` | 98 | 790 |
| That, and `RWF_DSYNC` in place of a second call | 98 | 774 |

We had expected the cache to be half of it. It is the requests to the virtual disk, and the sleeps between them. Direct writes would gain 6%, and have every restart and catching up read the disk.

## Chosen

**A log for each replica stays. The shared one was not built, so its gain is reckoned and not measured.** Each record would still need a hand-over and a wake-up, so it would save about half: 3% of all servers' time at the peak.
It might take 1 ms off each of a payment's three rounds, since [48 syncs at once took 1.9 ms and six took 0.8](beat.md). A machine with one replica would gain nothing.

Against that, a replica's folder would no longer be all of it. Salvage, moves, the sync marker, and a failed disk that stops only one replica all rest on that.
Writing each file and syncing only one of them is no way round: no file system promises that it covers the others.
