# Finding rare interleavings

**The problem.** A server [crashed once](bugs/move-crashes-the-count-of-holders.md) because a move came between two reads of the layout. Each read is atomic, so the race detector is silent, and the gap is nanoseconds wide.

**What was tried.** A scratch build, made with `go build -overlay` and named in `TOLLGATE_TEST_BINARY`, widened such gaps in two ways.

- `Rearrange` and `Grow` waited 20 to 320 ms before their swap. Meanwhile a random share of call stacks stopped just after reading the old layout, until the swap.
- Each of our call sites of a mutex, an `atomic.Pointer` or an `atomic.Bool` slept now and then, for 0.1 to 25 ms. The choice was by site, or the busiest would have had all the sleeps.

The first, without the fix, showed the crash in 1 of 15 runs of the test that had met it. Tests make only a few moves each, so a scratch test then moved seats, added and removed doors, split shards and restarted servers for 130 s at a time, under payments, audits and backups.

**What it found.** Nothing, until that cluster also sealed and archived history. Then the race detector found [one bug](bugs/audit-races-a-closing-replica.md). Reading every use of the layout found [another](bugs/unlisted-door-is-believed.md).

**A wrong guess.** Finding each call site with `runtime.Callers` took so much processor time that a cluster under the race detector elected no leader. The caller's program counter is enough.

**The choice.** A frozen view of the layout for each step was not built. The other callers use only what holds from one layout to the next, which `domain.Topology` now states, or are wrong for one tick about who is in reach.
