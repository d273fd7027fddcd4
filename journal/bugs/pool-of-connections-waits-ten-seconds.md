# Calls waited 10 s on an idle cluster if their connections were opened together

**Kind:** hang. **State:** fixed. **Found by:** a tester of the doors.

**How it showed.** A gateway made 48 JSON calls at once, each on a new connection. About half lay unread for 3 to 10 s.

**Cause.** Every caller's allowance covered five handshakes, and its member's spare credit ten more. Any other connection slept until the allowance had paid for it, and never looked at the credit again.

**Fix.** A caller saves up a handshake for each connection that it may have, apart from its other costs. One beyond that goes on as soon as its member can spare the credit. Only a caller that has used up both still waits, as a flood should.

**Test.** `TestACallerMayOpenAllItsConnectionsAtOnce` and `TestAHandshakeWaitsOnlyUntilItsMemberHasCredit`.

**Cost.** A till can have eight connections welcomed at once at nobody's cost, and a gateway 64, where each had five. P539 allows a till eight connections, and P9 an answer on each within 2 s, even while its member has no credit. So two older tests now allow eight.
