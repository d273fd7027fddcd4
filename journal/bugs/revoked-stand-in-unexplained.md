# Neither the page nor the checker knew that a revoked stand-in aborts a payment

**Kind:** other. **State:** fixed. **Found by:** the outside check, with seed 241.

**How it showed.** P34 was broken for 1 abort of 7,197. Terminal 3.2 proposed with `vote_later`, 3.10 said yes for it and was revoked, and the payment aborted as `revoked`, with 3.10 as its culprit.

**Cause.** That abort is right: it is the fix for [revoked-stand-ins-yes-stands](revoked-stand-ins-yes-stands.md). But api.md still gave that reason only for a party, and the checker looked only among the parties.

**Fix.** The page names the stand-in. The checker accepts the reason if the culprit had sent such a yes, and its revocation had begun. The same record then broke no promise.

**Test.** `TestARevocationExplainsAnAbortOnlyOfWhatThatTerminalAgreedTo` in `internal/lab/outside`.

**Tried and dropped.** Nothing.

**Cost.** None.
