# After a restore or an accepted loss, a pending Pay or Capture was told the outcome of other terms

**Kind:** wrong answer. **State:** partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md). **Found by:** a tester's lead.

**How it showed.** A `Pay` was pending when a restore lost it, and another of its member's tills gave the id other terms. The call returned "committed". A pending `Capture` returned "authorised", or what another till had captured.

**Cause.** Both clients follow a pending payment by its id alone, and so does a door for a plain call. The fix of [remembered-yes-after-restore](remembered-yes-after-restore.md) checked the terms only for a vote that has a digest.

**Fix.** Every answer about a payment carries the digest of its terms. Both clients, and a door that waits for a plain call, compare the outcome's with the pending answer's.
If they differ, a `Pay` is sent once more, so the cluster compares the terms: another till's repeat has another digest too. A `Capture` fails as `id_reused`, and a client's vote as `wrong_digest`, with the outcome unknown.
An abort is told whatever its digest, since no money moves under that id.

**Test.** `TestAPendingPayIsNotToldTheOutcomeOfOtherTerms`, `TestAPendingPayIsNotToldOfOtherTermsAfterAnAcceptedLoss`, `TestAPendingCaptureIsNotToldOfOtherTerms` and `TestASecondResponseIsHeldToTheDigestOfTheFirst` in `client`, and their twins in `sdk/node/test/offline.test.ts`.
`TestAnswersAboutAPaymentCarryItsDigest` there too, and `TestAPlainCallIsNotToldTheOutcomeOfOtherTerms` in the door.

**Tried and dropped.** The first fix repeated a `Pay` whose id was from an earlier generation than the cluster's time, and failed a `Capture` that found an authorisation. But `vouch --accept-loss` raises no generation, and other terms need be no authorisation.
Repeating every `Pay` that had to ask. It adds a logged call to each pending payment just when a server has failed, and a caller whose payment is known to have committed waits for that call: `TestLongWaitAsksOnceForEachStream` never ended. And on paper, repeating the capture, which would take money on terms that its caller never saw.

**Cost.** One field in the API. Each answer or notice about a payment grows by 34 bytes to a terminal, and by 32 between servers. Nothing stored has changed. A voter no longer needs a further read.
`Wait` and `Status` name only an id, so they still tell of whatever terms it has now. So does a `Capture` that first arrives after the id was given others.
