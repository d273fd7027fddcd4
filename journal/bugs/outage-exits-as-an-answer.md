# In an outage, `cancel` and `payment find` exited as if they had an answer

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** With no server in reach, both exited with 1. Their help gives that code for "had committed" and for "there are none", so a script could ship goods that were not paid for, or pay again.

**Cause.** 1 is also the code of every refusal, and a call that was never sent is refused.

**Fix.** Both report `unavailable`, `overloaded`, `quota` and `disk_full` as unknown, and exit with 4.

**Test.** `TestAnOutageDoesNotExitAsAnAnswer`.

**Tried and dropped.** On paper: a code of its own for each answer. P119 lists the codes, and scripts rely on these two.

**Cost.** A mistake or a lasting refusal, such as `revoked`, still exits with 1, as P119 says. The output tells them apart.
