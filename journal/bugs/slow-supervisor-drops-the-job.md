# A lock whose supervisor is slow to start says that its lease is lost

**Kind:** a needless failure. **State:** fixed. **Found by:** a tester of the tests.

**How it showed.** Under the race detector on crowded cores, `tollgate lock --ttl 2s` ended without running its command, and `TestLockKillsAJobThatKeepsChangingItsProcess` waited for that command for ever. The server had not paused. The lock's own words were not kept, so the cause is inferred from the code, and the new test shows that it has this effect.

**Cause.** The holder tells the supervisor when to kill the job, again after each renewal. The supervisor took those orders oldest first. If it took longer to start than the first allowed, it reported that time was up, with later orders still unread. It could do the same after any long wait for a processor.

**Fix.** Only the newest order is kept, and the supervisor takes it before it looks at the time. Until the job has started there is nothing to kill, so it waits for an order that is in time, or for the holder's last.

**Test.** `TestASupervisorThatStartsLateGoesByTheNewestOrder`.

**Tried and dropped.** Nothing.

**Cost.** None. A running job is never left to run past the newest order that has been read.
After a stall, `watch` can still run before the goroutine that reads the orders, and kill a job while a renewal sits unread in the socket. That is safe: the job ends early, never late, and the lock says that its lease is lost.
