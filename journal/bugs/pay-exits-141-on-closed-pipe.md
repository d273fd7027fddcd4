# `tollgate pay` committed, and then died of a closed pipe

**Kind:** other. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** The reader of its output had gone. The payment committed, and the command exited with 141, where api.md promises 4. A script that repeats the id only after a 4 would pay twice.

**Cause.** Go ends a program that writes to a closed pipe on its first two outputs, unless it takes that signal. So [the earlier fix](exit-1-for-a-committed-payment.md) never saw the error.

**Fix.** The program takes the signal, so every such write is an error, and the exit code is 4.

**Test.** `TestAPaymentThatCommitsNeverExitsAsRefused` in `cmd/tollgate`. It also shows that a followed feed still ends.

**Tried and dropped.** On paper, ignoring the signal, which the command of a lock would inherit. Printing that error like any other: a listing that was piped into `head` then sometimes complained, which failed `TestCommands`.

**Cost.** None.
