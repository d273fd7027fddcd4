# Repair: each leader rebuilds its own shard's dead seats

**Problem.** A machine died, a running spare stayed idle, and a second loss then stopped seven payments in ten. Nothing mended a shard until someone woke.

**The limit.** A repair is the wait, `repair_after`, and then a copy at the speed of a disk or link. Deciding takes two log entries.

**Chosen.** Each replica counts, once a second, the looks at which another seat of its shard was down. When a leader's count spans `repair_after`:

1. `Config.Repair`, a pure function, chooses one move or says why there is none. `status` shows that.
2. The leader logs a consent in its own shard. It is refused in any other term, and can settle only with a quorum that lacks the dead seat.
3. The leader looks again, and asks shard 0 for the next [edition of the layout](published-layout.md). That is refused if any other has come first, so leaders plan one after another, each from the last one's result.
4. The new replica rejoins as after a lost disk.

| What could go wrong | What happens |
|---|---|
| A leader is cut off, or wakes deposed | Its consent never settles, or names the wrong term |
| A server is paused, or a shard is down, for an hour | Looks are counted, not time, and only while the shard has a leader |
| A large replica takes an hour to copy | It runs, so it is not dead |
| The new replica opens slowly | [It has a minute more](bugs/repair-bounces-a-slow-replica.md), while its server is heard |
| A server could not keep the move in its bundle | [Nothing moves](bugs/read-only-bundle-revives-a-moved-seat.md), and `status` names it |
| The dead server returns before the move | Its count starts again |
| It returns afterwards | It takes the layout before it connects, and marks its folder |
| A site is lost | No server can stand in without letting a site stop the shard |
| Shard 0's own seat is dead | Its other seats settle the edition |
| Shard 0 is down, or a restored cluster is not yet activated | Nothing is logged, so nothing moves |
| The leader stands still between its last look and shard 0's entry | The move comes late, and is still of a seat that was dead. It counts as one lost disk |

## Options

These were weighed on paper.

| Option | Why not |
|---|---|
| One planner, in shard 0's leader | It needs each shard's word anyway, and so a protocol to ask. The compare-and-swap already orders many planners |
| `Spread`, with the dead server leaving | With one of nine dead it moved 18 replicas, 12 of them healthy |
| Dead means out of service | A replica that copies for longer than `repair_after` would move for ever |
| Learners | A dead seat's shard is short already. They would shorten planned moves |
| The same planner for `spread`, `remove` and `grow` | Not done. They keep their loops in `ops/rearrange`, and are checked by the command, not by a consent |

**A wrong guess.** We expected a dead server's replicas to be shared among its site. With three trios, one of the other two servers there witnesses those very shards, so the third takes them all, and has twice its share. The manual says to size for that. A swap would share them, but moves a healthy witness.

## Runs

`drill repair` destroys two of shard 0's servers in turn, of nine, with `repair_after` at 5 s.

| Size | Runs | `clean_failed` | `repair_s` | `copy_p99_ratio` |
|---|---|---|---|---|
| Small: 200 payments a second, on four cores shared with other tests | 1 | 0 | 3.9 | 0.56, of a quiet p99 of 366 ms, so it says nothing of speed |
| The same, with the four cores to itself | 1 | 0 | 3.7 | 0.66, of a quiet p99 of 79 ms that includes the load's start |

At full size, on an idle machine with 40,000 payments a second, three runs failed no clean payment. `repair_s` was 11.1, 10.6 and 10.3, and `copy_p99_ratio` 1.51, 1.33 and 1.36.

The small drill's replicas are small, so `repair_s` is mostly the two looks and the rejoining.

## What is left

- A witness whose disk has failed, on a server that runs, is not moved. Nor is a replica that hangs.
- A server is known to be full only if it has a replica. One that is drained may be chosen.
- The simulator runs the two log entries, and not the planner or a move. Those have seeded tests of their own, and the drill. No model has them.
