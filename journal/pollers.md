# More than one thread for the sockets

**Problem.** One goroutine read and wrote all of a server's sockets. That fed one replica. It cannot use the cores of a machine that is only a door, or feed eight busy replicas.

| Option | For | Against |
|---|---|---|
| A poller for each core, with connections of its own | No barrier | Each wakes and flushes for a fraction of the traffic, at any load, which undoes [the poll interval](poll-interval.md). Members' shares of the reading would hold only within one poller. Not built |
| The same, adding pollers as the load grows | Cheap when quiet | Connections would have to move between them. Not built |
| **One poller, whose passes are shared among hands** | The same passes, order and flushes. Nothing changes until it is busy | All hands wait for the slowest at the end of each rank, and `WorkMesh` is still one task |

The poller doubles its hands when passes take over 70% of 50 ms, and lets one go under 30%. A door may use all its threads. A server with replicas may use one for each, up to half its threads, so one with a single replica is as it was.
The poller for other systems already ran tasks at the same time, so no caller had to change.

**Runs.** With 4 shards on 3 machines and one door, all on 4 cores, at 9,000 payments a second (9696278d), the door had 4 hands under load and 1 before and after. The check of 71,119 commits found nothing.
What it gains in speed, against one hand, has not been measured.
