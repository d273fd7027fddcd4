# The end of a lock's command hung up on an unrelated stopped process

**Kind:** other. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A script in a session of its own, as under cron, had a stopped child, and ran `tollgate lock job -- true`. The child died of SIGHUP.

**Cause.** The command runs in its caller's process group, and its parent in another group of that session. So the group was not orphaned while the command lived, and became so at its end. The kernel then hangs up on a group that has a stopped member.

**Fix.** The supervisor leaves the session once it has started the command.

**Test.** `TestTheEndOfALocksCommandHangsUpOnNobody`.

**Cost.** To leave, the supervisor is in the holder's group between two system calls. A signal to the group at that instant reaches both. A command that has ended even sooner can still cause the hang-up.
