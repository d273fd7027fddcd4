# A plain call's deadline left out the time for which the door would not read it

**Kind:** other promise (late answers). **State:** partly fixed. **Found by:** a tester of the doors.

**How it showed.** Three gateways each opened 1,900 waiting `Feed` calls over gRPC. Nearly half took over 2 s.

**Cause.** Only frames counted the time that a request lay unread. A call that had waited for credit was then held for its whole time. A plain payment could also add 500 ms to a first answer that had used the deadline up.

**Fix.** A connection adds up its pauses since its socket was last empty. Calls over gRPC and JSON, streams included, begin with that much of their deadline used. The last wait for a payment's outcome is within the deadline too.

**Test.** `TestTheTimeThatAPlainCallWasLeftUnreadCountsTowardsItsDeadline`.

**What is left.** On four cores of a busy machine, [the same burst](../final-reproductions.md) had late answers in 5 runs of 15: up to 777 calls, and 2.8 s. So had 71c58930, in 3 of 8. [Its script](../../internal/lab/bugs/testdata/plain-calls-lose-their-wait-for-credit/run) is expected to fail.
In two such runs with a trace, some calls ended over 2 s after the time at which the door reckoned that they had come. So the pauses are counted, and probably add up to more than the whole deadline. That is not proved.
A wrong guess was that a short read clears the count while TCP's window still holds calls back. In eight runs, no count above 3 ms was cleared before the burst's end.

**Cost.** Two readings of the clock for each read of such a socket.
