# Sharing the disk

**Problem.** CI refused four changes in a row, each for a test or two that pass at other times. [Lanes](quick-ci.md) gave each job cores of its own, and we took that for enough.
A review then ran 71c58930's tests with 40% of the cores' time withheld in bursts, and found that lanes share the disk. Its samples were small.

| What ran | Mean sync, ms | `hot-account` | A flood test, on four other cores |
|---|---|---|---|
| Twelve drills and four packages, on twelve cores | 75 to 83 | Failed 5 of 5 | Failed 2 of 2 |
| The same, each on a loop file system of its own | 11 | Passed 3 of 3, in 67 to 79 s | Passed |
| Twelve drills only | 17 | Passed 3 of 3, in 67 to 73 s | Failed |
| Four drills only | 12 | Passed 3 of 3, in 16 s | Passed |

A calm sync took 0.4 ms. With five drills at a time and nothing beside them, all 27 passed twice, in 179 and 195 s, where the crowd failed after 577 s. Two of the four refusals came from `go test ./...`, which ran beside other clusters and builds.

## The decision

A run has [three stages](../.ci/README.md#the-order): builds, the tests that keep time, and expected failures. In the second, five jobs write at once at most, and no other cluster runs beside `go test ./...`.
The bound counts jobs. A package under the race detector runs two tests at once, and `go test ./...` up to fifteen, as before. Three reproductions and `release` still build in the second stage, each as one of the five.

| Option | Why it lost |
|---|---|
| A loop file system for each lane | It needs root, and in the review `grow` stayed slow and `TestCommands` failed once |
| Temporary folders in memory | Syncs would cost nothing, which eases every test of real servers |
| Nothing at all beside `go test ./...` | It would leave 14 cores idle for nine minutes. The packages that start no server, the simulator and the linters fit there |
| No job passes one that waits, as before | One run ended no job from 54 s to 576 s. Now the first that waits has a reservation, and others pass only if they should end before it, or fit in what it leaves |
| Flush the builds inside the runner, before the first test | It was tried. On a disk that others were writing, `syncfs` had not returned after three minutes, and nothing can interrupt it. Now a job does it, only in a whole run, and is left behind after two |

**Why flush at all.** Our machine keeps written data in memory for up to ten minutes (`vm.dirty_expire_centisecs` is 60000), and had 8 GB waiting when we looked. So the builds would reach the disk in the middle of the tests. What the flush gains has not been measured.

**The cost.** With the same durations, the plan for 32 cores ended at 1,985 s. Now its last test that can fail ends at 2,114 s, of which 60 s are a guess for the flush, and the expected failures follow. On 24 cores that is 2,648 s.
A run in which the host withheld about 40% [took 2,739 s](steady-ci.md#the-run-at-29b148ee), against 2,180 s for a later one, so 90 minutes leave room.

One probe syncs 4 KB ten times a second, and each result gives the mean of its own time. So the next refusal will say whether the disk was crowded.

## Expected failures

Some of their scripts fill the processors, the disk or the memory, so they run after every other job. Each has a table of processes of its own: `timeout` starts a new process group, which the runner's kill would miss.
They are also the kernel's first choice if memory runs out. A known issue's test that could not start used to fail the run, and now has no verdict. One that does not compile still fails it, in the first stage.

## The same draws on each run

The step `sim` took seeds from the clock, as many as fitted in 75 s on eight cores. So no run of ours said anything about the seeds that CI would draw. They now come from a hash of `internal/`.

| Kind | Measured | Processor time a seed | In the old time, on eight cores | Now | `.ci/run quick` |
|---|---|---|---|---|---|
| Ordinary, with their twins | 33 seeds in 375 s of processor time | 11.4 s | 42, and up to 8 more begun | 52 | 20 |
| That split | 15 in 102 s | 6.8 s | 18, and up to 8 more begun | 26 | 14 |

`math/rand/v2` cannot be seeded, so `randtest` has its functions, and a file changes only its import. A generator for each test would also have made a test's draws independent of its neighbours', but meant editing every line that draws.
It would gain little: the tests that draw without goroutines are nearly alone in their packages, and the others draw in the order that real time gives them. `TestTestsDrawTheSameOnEachRun` finds a test that is left unseeded.
The floods of `lab/attack` stay unseeded, since a shared lock would weaken them. So do ports, and the servers' own nonces.
