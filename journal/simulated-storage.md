# Saves and flushes in the simulator

**Problem.** A server writes each checkpoint's rows on another goroutine (a *save*), and Pebble makes them durable on its own (a *flush*). The log is compacted behind the flushes, so
their order decides whether a crash loses data. [The simulator](simulator.md) waited for both, to keep its runs repeatable, and had a sync marker of its own. Three
bugs were planted at once, and every test passed: calling rows durable before their flush ends, flushing without waiting for the last save, and believing a sync marker from another boot.

| Option | |
|---|---|
| Test the store by itself, with a flush that is held up | Exact and quick, and `TestACrashKeepsWhatIsCalledDurable` does it. It cannot see what the replica and the shard assume about a save |
| Give the simulator a model of the store | The bugs are in the code that the model would replace. Not tried |
| Call Pebble's blocking `Flush` from a goroutine of our own | Easy to schedule, but it never returns on a full disk, so closing the store would hang. Not tried |
| **Make each save and flush a goroutine that takes turns with the replica's** | Chosen |

The store starts and awaits its background work through a `store.Scheduler`, whose three methods do next to nothing on a real server. The simulator's holds a save back for a seeded time, and stops a flush
inside each of its syncs while the replica goes on. The sync marker's record is now read by the same code in both. Its file outlasts a simulated reboot, and goes back in time when a whole machine is restored.

A replica flushes while a save is under way only when 131,072 changes are waiting, which no simulated load reaches. So a seed also chooses that threshold.

The three are now [planted bugs](../internal/lab/sim/README.md#planted-bugs). Seeds catch each, and so does a scripted test, since `go test` runs only 48 seeds. I tried three more, and one of the first three seeds caught each:
a snapshot or a save that does not wait for the last save, and a read that skips the rows being saved. In the real code 2,000 seeds, with 8,022 crashes during a save or a flush, found no bug.

## Wrong guesses

- I let a flush's syncs take as long as the log's, so a flush was nearly always over before the log was next cut. Calling rows durable too early failed 4 seeds of 300. With flushes of up to a second, it failed 62.
- I expected random crashes to be enough. A flush that misses a save loses data only if the process dies after the next cut of the log and before the next flush ends: 1 seed of 300.
  A fault that aims there made it 9 of 400, and slower saves with lower thresholds, 16.
- I thought that Pebble held no lock while it synced. It holds one while it writes its manifest, and closing a snapshot takes the same one, so runs hung. At first the replica got no turn during that last step of a flush.
  That was true to life, and so a stall worth removing: a view now leaves its snapshot to be closed later.
- A flush could reach its first sync, and give its turn back, before the call that started it had returned. One seed in 600 hung.

Pebble's compactions, and the flushes that it starts when a memtable fills, are still switched off or out of reach: nothing tells us when they begin.

**A killed process's files are matched by path.** Seed 1000000000000048 killed a replica between renaming a snapshot's folder and syncing that. Its synced file of postings then had the path of the old one, which was a prefix of it,
so the simulator took the rest for unsynced, and a power loss cut it off. A real disk keeps the file, not the path. The simulator now looks for the file under its earlier name too.

**A stalled sync outlasts the faults.** Seed 29 stalled a leader's disk for 2.5 s just before the faults ended, and the lasting fault then took another of the three replicas. The 5 s in which a shard with "one fault" must commit
began while it had no majority. The faults still overlap, and the 5 s now begin when every shard has a quorum without the fault and the stalled disks.
That shard then took 3.7 s to elect a leader, probably for the longer timeouts that followed a slow sync. [Those are gone](elections.md): in a story of the same two faults, it commits within 32 ms.
