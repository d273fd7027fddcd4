# How a shard splits

**Decision.** A child is an empty Raft group that is seeded through its own log, follows its parent's applied entries, and is born at one entry of the parent's log.
[The package's page](../internal/node/birth/README.md) has the rules. Buckets are dealt by linear hashing, so two numbers say where every key is, and a cluster that has never grown routes as it always did.

## Where the child comes from

| Option | Why not |
|---|---|
| Each of the parent's replicas clones its folder, and the child is moved afterwards | A new group needs all its replicas to begin, so one crash at the split stops half the accounts. A replica that takes a snapshot skips the split |
| Found the group, freeze the parent, and copy | The pause grows with the state |
| Each of the child's replicas is a learner of the parent | It changes the rules for rejoining and witnesses, which are the hardest that we have |
| Format the child from a cut | Its replicas must agree on the cut, and beginning again needs a new life |

Seeding through the log writes the rows twice. In return, elections, snapshots, lost disks and witnesses need no new rule, and the group is proven healthy before anything depends on it.

## Open payments

Nothing is drained, since a hold can last 30 days, and nothing is forwarded. Every shard clones its link to the parent, and receivers take their share of what was on its way.
A marker on each link says where those messages end, so a payment pays for this with one comparison, and no message has grown.

A call about a key carries no count of shards, since its receiver can see whether it owns the key. Only a call that goes to every shard does.

## What it costs

- A fenced payment keeps its pins for one more message whenever its legs are in other buckets, not only on other shards.
- Each half sweeps out the other's pools, values and accounts, a slice in each entry. History is not swept.
- The halves share the archive's older objects, and each mends them by itself. The simulator never destroys the last copy that either knows of.

## Bugs that testing found

| Found by | Bug |
|---|---|
| The simulator | A replica that replayed its log from the start sized its links by its server's count of shards, and diverged |
| The simulator | A restarted door heard from a child before it heard of the split again, and crashed |
| The simulator | An audit raised a false alarm if a shard split while it was sealing its first segment |
| The simulator | Where groups of machines overlap, two leaders that were cut from each other found no relay, and both went on leading |
| The simulator | An empty replica took over 10 s to copy 100 tiny segments on a slow disk. Each took five syncs, and now takes two |
| The simulator, in itself | It restored a child with neither the files nor the rows of its inherited segments |
| The drill | Every server crashed on reading a cluster file with more replicas than it had started with |

## The full drill

One run of `drill grow --full` at `135e026f` went from 8 shards to 16 with no violation, and a longest pause of 104 ms. Of about 8 million payments, 2 clean ones failed, where none should. Its host withheld 387 core-seconds.
