# A door whose log had stalled stopped answering

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A server's standard error blocked, and the server was then cut off. A call made at that moment was never answered.

**Cause.** The goroutine that runs the door's timers also writes to the log, and that write waited. Every other goroutine that logs, the poller and the replica among them, could be stopped likewise.

**Fix.** A server's log goes through `logqueue.Writer`, which keeps a megabyte of lines for a goroutine of its own. Beyond that it drops lines, and says how many once it can.
The error with which the server stops goes the same way, and the process waits up to 5 s for the queue before it exits.

**Test.** `TestADoorWhoseLogHasStalledStillAnswersInTime`, with real servers, and `TestAStalledLogStopsNobodyAndSaysWhatItLost`.

**Cost.** A server that is killed or panics may lose the lines that were still queued. A panic's own text is written by Go's runtime, and still waits for the log.
