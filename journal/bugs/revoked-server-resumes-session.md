# A revoked server could pose to a terminal that had the new ca.pem

**Kind:** security, wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A terminal got `ca.pem` before the servers did, and took a ticket from an honest one. The thief later resumed that session, and told it a false "committed".

**Cause.** The ticket was under a key that the thief had, and a server that resumes shows no certificate.

**Fix.** A ticket begins with the count of withdrawals that its key was made under. Both clients use it only if that is at least their own `ca.pem`'s count.
It is in the ticket and not in the welcome, so that it also covers gRPC channels, and a Go caller's own cache.

**Test.** `TestNoTicketIsUsedWhoseKeyARevokedServerMayHave`, `TestARevokedServerCannotResumeATerminalsSession`, and Node's "a client keeps no session from a server that has not heard of a revocation".

**Cost.** A ticket is 11 bytes longer. A terminal that is ahead of its servers makes full handshakes.
