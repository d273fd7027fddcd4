# A door kept the role of a number's first connection

**Kind:** security, and a wrong refusal. **State:** fixed. **Found by:** a tester of the doors.

**How it showed.** A number was enrolled as a till and as a gateway. Whichever connected second had the other's role: the gateway could not vote for its member, or the till could.

**Cause.** The role and the limits were kept with the caller, which outlives its connections.

**Fix.** Each call has the role in its own connection's certificate. The caller has a gateway's limits exactly while it has a gateway's connection.

**Test.** `TestEachConnectionHasTheRoleInItsOwnCertificate`.

**Cost.** None.
