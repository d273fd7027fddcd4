# Three waits at a door did not count towards a request's deadline

**Kind:** other promise (late answers). **State:** fixed. **Found by:** a reader of the code.

**How it showed.** In tests of the door and of its windows. Each case allowed an answer after more than 2 s.

**Cause.** There were three.

1. A call over gRPC or JSON began its time only after it had waited for its turns to be read and decoded. A poll ignored all such waits.
2. A call that had lain unread for 1.5 s could be parked past its deadline. The router then took it for one that [was late anyway](unread-call-gets-a-second-deadline.md), and gave it 1.5 s more.
3. Parked calls were refused in the order of their reading, so one from a connection that was read late waited behind a younger one.

**Fix.** Those turns count as time unread, parking ends at the deadline, and refusals go in the order of their deadlines.

**Test.** `TestAPlainCallsWaitForItsTurnCountsTowardsItsDeadline`, `TestAParkedCallIsNotSentAfterItsDeadline` and `TestACallIsNotRefusedLateBehindOneFromAQuickerConnection`.

**Tried and dropped.** On paper, one deadline for both rounds of an operator's `OpenAccounts` or `TakeCut`. A cluster with slow rounds could then never be backed up. Each round keeps its own.

**Cost.** None measured.
