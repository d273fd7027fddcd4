# A server whose certificate had expired said that it was ready

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L15. `/readyz` said "ok", while nobody could connect to the server.

**Cause.** Readiness looked only at the replica, whose connections outlast the certificate, and at draining.

**Fix.** `/readyz` fails once the certificate has expired, and says so.

**Test.** `TestAServerWhoseCertificateHasExpiredIsNotReady`.

**Cost.** None.
