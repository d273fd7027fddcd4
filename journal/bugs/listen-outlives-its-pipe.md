# `tollgate listen` went on taking invitations after its reader had gone

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [pay-exits-141-on-closed-pipe](pay-exits-141-on-closed-pipe.md).

**How it showed.** `tollgate listen | head -1` never ended. It was its terminal's newest listener and voted on nothing, so five payments of five timed out.

**Cause.** That fix. Only the signal had ended the command, which carried on after a failure to print.

**Fix.** It ends at its first write to a closed pipe, and exits with 4. It still outlasts a full disk, which may come right.

**Test.** `TestAPaymentThatCommitsNeverExitsAsRefused` in `cmd/tollgate`.

**Tried and dropped.** Nothing.

**Cost.** None.
