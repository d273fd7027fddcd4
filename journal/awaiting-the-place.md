# After every voter has rebooted, wait for the place

**Problem.** If all of a shard's disks go back together, only the place of the backups remembers. A leader waited three seconds for it, and then served [without what was lost](bugs/all-disks-go-back.md).

**Chosen.** Each machine notes, beside its sync marker, which shards it has known to serve since it booted. A leader without a note asks its shard's replicas and witnesses for theirs. If none has one, it logs nothing until the place has answered, or an operator has vouched for one replica.
A leader that serves tells its voters once a second, so machines can reboot in turn through any outage of the place. A restart of every process waits for nothing.

| Option | Why not |
|---|---|
| Wait unless most replicas or witnesses are proven | Old disks become proven by rejoining and electing. A handover, or a restart of the processes, would end the wait |
| A flag of doubt in each replica's log | It must travel in rejoin reports and in Raft's envelope, and be saved before the replica knows its version |
| Ask the place before rejoining | Only a leader has applied enough to compare, and the place may go away in between |
| Always wait for the place in a new term | An outage of the place and one election would stop payments |

Those were compared on paper. `TestNoHandoverOrRestartEndsTheWaitForThePlace` has the first one's failures.

A shard that has logged nothing waits too, unless its leader was formatted in this boot. It was exempt at first, and so were copies of its newly formatted disks.
It logs one entry with no calls before it waits. Asking the place before that entry passed in the simulator, and hung real servers: none enters its name in a shared folder until it has a version, and a folder with no names counts as unmounted.

The wait of three seconds stays for a shard that has a note, and for one with a voter on the third release, which cannot be asked.

**Cost.** A blackout needs an operator if the place is away. Each shard sends five small messages a second. A cluster with no place pays nothing, and gains nothing.

## Tried by someone else

**Found:** [disks from before `upgrade finish` skip the wait](bugs/copies-from-before-finish-skip-the-wait.md). The rest held. Each row is one trial on six servers, after a blackout with the place away.

| Disks | Result |
|---|---|
| All old | No read was answered, even after a restart of every process. The shards stopped once the place was back |
| All from before a split, or from the middle of one | No read was answered, before or after the place came back |
| True, after a split, on six servers and on three | The vouches that `status` named ended the wait. Reboots in turn and a restart of all then waited for nothing |
| True, with the power cut while a child copied | It waited. With the place back, `grow` finished, and the balances were right |

Blackouts with the place away also healed [under load](offers.md#tried-by-someone-else). A place that hangs, or is a bucket, was not tried.
