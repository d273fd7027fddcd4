# What a start of the program costs

**Problem.** Under the race detector, `TestLockLeavesNothingRunningUnderTheNextHolder` failed for a third time. On three slow cores its server paused for up to 0.9 s, and holders lost their leases of 3 s before any fault.
[The two earlier mends](steady-ci.md#twenty-holders-as-one-terminal) shared out the processors better. Neither had asked what was using them.

On one core it failed in the same way. A profile of that core gave 44% to the locks' supervisors and first processes, 37% to the locks and the server, and 13% to the test itself.
A lock starts the program three times, the test takes 96 locks, and each start cost 270 ms of processor time under the detector. Users pay it too, and for two of the three starts their lease is already running.

## The changes

| Cost | Change |
|---|---|
| Every start matched two patterns against the help of every flag of every command, to learn which are paths. That was 14% of a plain start, and more under the detector | A flag's help is read when the flag is given |
| Every start filled 2 MB for one of the laboratory's attacks, 6% | It is made when the attack needs it |
| A helper set up Pebble, gRPC and all the commands, and used none | It begins in its own package's `init`, which Go runs before most of those |
| The test read the `stat` of every process of the machine, two or three times for each holder | It reads the kernel's lists of children |

These are means of 20 starts, on a busy machine. Without the detector the times varied too much to compare, so page faults are given.

| | Before | After |
|---|---|---|
| `tollgate version`, under the detector | 268 ms | 119 ms |
| A helper, under the detector | 290 ms | 84 ms |
| `tollgate version`, plain | 2,864 faults | 1,986 |
| A helper, plain | 2,896 faults | 803 |

The test's holders, faults, limits and checks are as they were. These are all its runs under the detector on **one** core. CI now gives it five.

| | Processor time | Result |
|---|---|---|
| Before | 79 s | Failed, and the server logged 58 pauses |
| With the program's changes | 44 s | Passed |
| With the test's too | 24 s | Passed twice, and once more beside the other tests of locks |

## What lost

| Option | Why |
|---|---|
| Start the holders a few at a time | It changes the test's workload, and leaves users the cost |
| A program of its own for the helpers | A release is one file |
| Compile the patterns of `accountfile` and `archive` when they are needed | Under 9% of a start, for a change to twenty variables. Not done |
