# A revoked server could keep a session by lying in its ticket

**Kind:** security, wrong answer. **State:** fixed. **Found by:** a tester of the fix for revoked-server-resumes-session.

**How it showed.** In the test, with a Go client that has a session cache of its own. Before the client had the new `ca.pem`, the thief resumed an honest server's session,
and gave a ticket that claimed to be from after the revocation. The client offered it afterwards, and took the thief for that honest server.

**Cause.** The client went by [the ticket's label](revoked-server-resumes-session.md) alone, which whoever gives the ticket chooses. Our own caches, and Node's, are emptied when `ca.pem` changes, but a caller's is not.

**Fix.** The client notes with each session how many withdrawals it knew of when it connected, and offers none from before the latest.

**Test.** `TestAThiefCannotKeepASessionByRelabellingItsTicket`.

**Cost.** Such a client makes one full handshake after each withdrawal, as the others do.
