# Slow disks shut a reader's window, so reads that need no sync are held back or refused

**Kind:** promise. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P230: reads of accounts go on "even if most disks are slow".
**Takes:** an ordinary fault: two of a shard's three disks take about 2 s a sync. One gateway reads 100 times a second.

**How it showed.** Expected: every read is answered.
Got: 15 to 33% end as `overloaded` ("held back") after 2 s. Over JSON, a third of only 20 reads a second are refused as "more than the window".

**Cause.** with 16 entries in flight, the next waits 100 ms (internal/node/leader/leader.go:305), and reads wait in the queue for it. That is just long enough to be marked (internal/node/admission/queue.go:236), though the leader is idle. Each mark cuts the window (internal/node/admission/window.go:140), and each read takes 0.3 s.
Syncs of 1.6 s or 3 s pass.

**A fix to try:** take reads without an entry once 16 are in flight, as `takeInStall` does later. Or leave that wait out of a call's age.
**Elsewhere:** by reading, the caller's payments on sound shards share that window.

**Test.** [Its script](../../internal/lab/bugs/testdata/slow-disks-shut-a-readers-window/run) is expected to fail. Its finder saw it in 6 of 6. The control, one slow disk, passed 3 of 3. At `3733f8fe` it showed in 2 of 4 runs.
