# What later features cost

These runs compared code with and without a feature, in turns, on one machine of 32 cores. Other things differed between the commits too. A command makes the tables from [the data](../docs/results/README.md).

## Second paths and faster elections

<!-- table second-paths -->

| | Without: [3 runs](../docs/results/runs.md#drills-flaky) at `17bc1b8` | With: [3 runs](../docs/results/runs.md#drills-flaky) at `caf0ece` | Ratio of the medians |
|---|---|---|---|
| `flaky`: p99.9, ms | 469 to 492 | 65 to 93 | 0.134 |
| `flaky`: p99 in the worst 10 s, ms | 134 to 147 | 52 to 63 | 0.383 |
| `peak.yaml`, with no faults | [3 runs](../docs/results/runs.md#one-machine-peak) at `17bc1b8` | [3 runs](../docs/results/runs.md#one-machine-peak) at `6576638` | |
| `peak.yaml`: p50, ms | 38 to 44 | 44 to 55 | 1.19 |
| `peak.yaml`: p99, ms | 80 to 141 | 128 to 264 | 1.17 |
| `peak.yaml`: p99 in the worst 10 s, ms. The target is 100 | 87 to 166 | 144 to 328 | 1 |
| `peak.yaml`: server CPU for a commit, µs | 471 to 479 | 478 to 482 | 1.01 |
| `peak.yaml`: the largest server, MiB | 710 to 816 | 752 to 797 | 1.03 |

<!-- end -->

## Admission and history

Each run timed 12 s of `peak.yaml` at full size, which is too short for any history to be sealed. The first run of each waited for its host, and was its slowest.

<!-- table admission-and-history -->

| | Without: [3 runs](../docs/results/runs.md#one-machine-peak) at `733342f` | With: [3 runs](../docs/results/runs.md#one-machine-peak) at `ef20c37` | Ratio of the medians |
|---|---|---|---|
| Commits a second | 39,649 to 39,673 | 39,530 to 39,645 | 0.998 |
| Server CPU for a commit, µs | 444 to 468 | 457 to 471 | 1.04 |
| p50, ms | 34 to 48 | 35 to 42 | 1.06 |
| p99, ms | 58 to 219 | 62 to 145 | 1.61 |
| The largest server, MiB | 571 to 624 | 731 to 748 | 1.18 |

<!-- end -->

On 48 machines, code from before admission, history and second paths ran for a minute beside `dd228db`. [Its p99](../docs/results/runs.md#machines-control) was 99 ms, and 93 ms in the median second, and a commit took 7% less processor time.
On quieter hosts its median second had a p99 of 53 ms. Older code had also met the target for `gateways.yaml` on quiet hosts, and runs on one machine that kept terminals off the leaders, for 12 s, often met that for `peak.yaml`.

## Witnesses

Every entry waits for its third replica or for [the witnesses](../docs/protocol.md#witnesses). [These runs](witnesses.md#what-it-costs) had four shards and a grace of 2 ms, and were too noisy to compare the p99.

<!-- table witnesses -->

| p50, ms | Without | With | Ratio of the medians | Runs |
|---|---|---|---|---|
| Lone payments | 2.82 to 3.81 | 2.43 to 3.49 | 1.09 | [6 runs](../docs/results/runs.md#one-machine-witnesses) at `647c8d6` and `0af6eb0` |
| 10,000 a second | 12 to 80 | 14 to 15 | 1.11 | [6 runs](../docs/results/runs.md#one-machine-witnesses) at `647c8d6` and `0af6eb0` |
| Lone payments, with a replica of each shard down | 3.63 to 4.64 | 7.11 to 7.78 | 1.88 | [6 runs](../docs/results/runs.md#one-machine-witnesses) at `647c8d6` and `0af6eb0` |
| 10,000 a second, with a replica of each shard down | 12 to 16 | 20 to 21 | 1.6 | [6 runs](../docs/results/runs.md#one-machine-witnesses) at `647c8d6` and `0af6eb0` |

<!-- end -->

## All of it, against the first version

[The baseline](baseline.md) is the first version that worked. Both ran `peak.yaml` at 10,000 payments a second, without standby connections.
The baseline's column has all of its runs, three of which alternated with those in the next column.

<!-- table baseline -->

| | The baseline: [9 runs](../docs/results/runs.md#one-machine-peak) at `59d39b5` | Tollgate: [3 runs](../docs/results/runs.md#one-machine-peak) at `10f4414` | Ratio of the medians |
|---|---|---|---|
| Server CPU for a commit, µs | 1,888 to 2,326 | 901 to 1,115 | 0.484 |
| p50, ms | 40 to 90 | 30 to 33 | 0.569 |
| p99, ms | 79 to 227 | 52 to 110 | 0.643 |
| Messages for a commit | 8.45 | 6.16 | 0.729 |

<!-- end -->
