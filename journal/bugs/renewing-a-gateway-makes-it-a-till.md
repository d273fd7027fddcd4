# Enrolling a gateway again made it a till

**Kind:** a broken promise. **State:** fixed. **Found by:** a tester who followed the runbook.

**How it showed.** After `enrol` without `--gateway`, its bank could no longer vote.

**Cause.** Only an operator's role was compared with its last certificate.

**Fix.** That is refused for a gateway too.

**Test.** `TestEnrollingAGatewayAgainDoesNotMakeItATill`.

**Cost.** None.
