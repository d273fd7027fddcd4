# With the largest `max_hold`, no lease could be renewed while another waited

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the cluster file.

**How it showed.** With `max_hold: 2562047h47m16s`, `tollgate lock` killed its job as soon as another terminal waited.

**Cause.** The hold was added to the time of the grant, which overflowed. The cluster file's limits had no upper bounds. Likewise the largest `max_lease` made the wait after a restore end before it began.

**Fix.** The file is refused if any time but a `keep_for` is over a century, `segment_rows` is over 10,000,000, or another of a shard's limits or a budget is over 2^32-1. The check walks the limits, so a new one has a maximum too. A caller's limits [are capped by the door](largest-limit-overflows.md).
An earlier release's backup may still have any `max_lease`, so an activation asks for a wait of a century at most.

**Test.** `TestEveryLimitButACallersHasAMaximum` and `TestTheLargestMaxLeaseDoesNotOverflowTheWaitAfterARestore`.

**Tried and dropped.** The same bound on `keep_for`, which is only compared with ages. It refused the folders in `internal/lab/released`, whose files have `1000000h` for "for ever".

**Cost.** A file with a larger value must be edited before the upgrade.
