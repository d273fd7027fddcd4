# After a restore, a pending Pay or Capture was told the outcome of other terms

**Kind:** wrong answer. **State:** partly fixed: all but an accepted loss. **Found by:** a tester's lead.

**How it showed.** A `Pay` was pending when a restore lost it, and another of its member's tills gave the id other terms. The call returned "committed". A pending `Capture` returned "authorised", or what another till had captured.

**Cause.** Both clients follow a pending payment by its id alone. The fix of [remembered-yes-after-restore](remembered-yes-after-restore.md) checked the terms only for a vote that has a digest.

**Fix.** A `Pay` that has asked for its outcome, and whose id is from an earlier generation than the cluster's time, is sent once more, so the cluster compares the terms. No capture of an authorisation is ever pending, so a pending one that finds an authorisation knows that the terms are others. Both then fail as `id_reused`, with the outcome unknown.

**What is left.** `vouch --accept-loss` does not raise the generation in the cluster's time. So a pending `Pay` that it forgets can still be told the outcome of other terms.

**Test.** `TestAPendingPayIsNotToldTheOutcomeOfOtherTerms` and `TestAPendingCaptureIsNotToldOfAnAuthorisation` in `client`, and their twins in `sdk/node/test/offline.test.ts`. `TestAPendingPayIsNotToldOfOtherTermsAfterAnAcceptedLoss` is expected to fail.

**Tried and dropped.** Repeating every `Pay` that had to ask, which would also cover `vouch --accept-loss`. It adds a logged call to each pending payment just when a server has failed, and a caller whose payment is known to have committed waits for that call: `TestLongWaitAsksOnceForEachStream` never ended. And on paper, repeating the capture, which would take money on terms that its caller never saw.

**Cost.** One more call for such a `Pay`. A `Capture` names no terms, so other terms that are no authorisation still pass for its own.
