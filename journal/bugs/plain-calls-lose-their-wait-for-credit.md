# A plain call's deadline left out the time for which the door would not read it

**Kind:** other promise (late answers). **State:** fixed. **Found by:** a tester of the doors.

**How it showed.** Three gateways each opened 1,900 waiting `Feed` calls over gRPC. Nearly half took over 2 s.

**Cause.** Only frames counted the time that a request lay unread. A call that had waited for credit was then held for its whole time. A plain payment could also add 500 ms to a first answer that had used the deadline up.

**Fix.** A connection adds up its pauses since its socket was last empty. Calls over gRPC and JSON, streams included, begin with that much of their deadline used. The last wait for a payment's outcome is within the deadline too.

**Test.** `TestTheTimeThatAPlainCallWasLeftUnreadCountsTowardsItsDeadline`.

**Cost.** Two readings of the clock for each read of such a socket.
