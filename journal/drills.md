# Drills: what they found, and where they were wrong

All figures are single runs on a 32-core machine that other work kept at a load of 30 to 250.

**A missed target fails nothing.** The same drill must run on two busy cores and on 32 idle ones. So only a broken promise, a
crash or a shard that never recovers fails it, and a late generator is reported beside the figures that it spoils.

**Cuts are TCP proxies,** because packet filters need root. Dropping bytes would break TLS, so a cut holds them back, hang-ups too.

## Found in the server

- The demo printed "€0.00 is held": a proposer that voted later reserved nothing. Its own debit is now prepared at once.
- In `failover` the outage was 0.5 s but the p99 was 5.0 s. Voters that only listen stayed on the cut-off server. A server that
  loses every shard's leader now tells its terminals to leave, once, and the p99 was 1.7 s.
- In `storm`, goodput was 0.02 to 0.05 of the best. See [admission.md](admission.md).

### A rolling restart on an overloaded machine

One small `failover` in eight, at 15 times its rate, failed 50 clean payments. On one core the run was merely overloaded, and on two it passed.
Pausing servers at random showed a voter that was never invited again. It had moved from a stopping door to a new one, and seemed to be at both. The new
door stalled for 0.7 s, so a leader forgot that place; then the old door went. Then a leader that forgot a door's places asked it to report afresh.
Now it forgets none, and [invites at every place](returning-sites.md).

To reproduce it: `failover --rate 1500` on two cores, with one server paused for 0.8 s just after the last site begins to stop. Twenty seeds each:

| | Runs that failed a clean payment | How many they failed |
|---|---|---|
| Before | 6 | 6 to 610. Each run had voters that were never invited |
| With the report afresh | 1 | 1. No honest voter went uninvited, and its cause was not traced |
| Inviting at every place (16 seeds) | 1 | 2, which waited for a shard and not for a voter |

In that last run the next site stopped while a restarted replica was still applying its log, in steps of about 1 s. It had been reported as a follower,
and its shard needed it for a majority. Since `ff6a58a`, such a replica says that it is catching up.

Pausing one server after another throughout the restart still fails a few, before and after (0 to 21 a run). Most of those had been
invited, and their votes were shed or came late: the small drill's vote timeout is 3 s.

## Wrong in the drills

- `empty-disk` expected two wiped replicas to rejoin once the third was back. Refusing until an operator forces a rejoin is right.
- `chaos` took a server that stopped at a bad checksum for a crash. It is now restarted, once for each corruption.
- `storm` retried for ever, so its backlog alone would take 53 s to drain. Terminals now give up after 5 s.
- One load process could not carry `liars --full`, and fell 81 s behind. Full drills then had eight.
- Eight could not carry `failover --full`. Each has one thread, and beside 48 servers got half a core, so votes went out up to 7 s late and a rolling restart seemed to fail thousands of payments.
  I had blamed standbys and the servers' extra threads. Counting cores by kind of process showed it in one run, and that the proxies took three more. With 32 processes none fails. I also proxied only the paths that get cut (`6df3793`), but that made the drill easier, so `692184c` put it back.

## 300,000 deadlines in one second

These were the first tries. [pile-up.md](pile-up.md) has what worked.

`pile-up --full` decided them 18 s late against a target of 5, and live payments on that shard had a p99 of 15 s meanwhile.

- I guessed that slices of 1,024 expiries were too small. With 4,096 it took 15 s, and the leader lost an election. Reverted.
- On three shards it took 13 s. The replica's goroutine had work in 22 of 25 samples but got 29% of a core, while compaction
  took 34% of the profile. So the busy machine is part of it. Whether an idle one meets the target was not measured here.
