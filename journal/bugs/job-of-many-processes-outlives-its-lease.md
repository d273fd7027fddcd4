# A job of thousands of processes ran on under the next holder

**Kind:** wrong answer (minor). **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** With 4,000 workers and `--ttl 1s`, the last one wrote for 165 to 260 ms after the next holder's job had begun.

**Cause.** The kill began a fixed time before the expiry, and took about 0.1 ms for each process.

**Fix.** Once a lease is half over and not renewed, the supervisor counts the job's processes, and does so again as the end nears. If there are over 100, it begins earlier, by four times as long as the count took. It stops them all before it kills any, so that their ending does not hold it up.
On a crowded machine, the same job then last wrote 109, 124 and 237 ms before the next began.

**Test.** `TestALargeJobIsKilledEarlierOnceItsLeaseIsOverdue` and `TestALargeJobIsHaltedBeforeAnyOfItIsKilled`.

**Tried and dropped.** On paper: signalling the process group, which the job shares with whoever started `tollgate`.

**Cost.** A large job may lose up to the second half of a lease that is not renewed. If even that is too short to reach every process, the machine is [short of CPU](kill-waits-for-threads.md) for such a lease, and only the token guards it.
