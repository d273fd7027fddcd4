# After a restore, the Go client signed terms that it never checked

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A restore lost an open payment, and its proposer gave the same id terms that debited the voter. The voter's client signed them without asking `Vote` or checking a consent.

**Cause.** A vote was remembered by id alone, and repeated with the new invitation's digest. Node ignored the new invitation. Both also followed a vote by asking about the id alone, so the first invitation could be told "committed" for the other terms.

**Fix.** Both clients remember a vote by id and digest. A voter that learns that a pending payment is committed or authorised checks its digest, and reports `wrong_digest` instead of the outcome if that differs. The example gateway names its prepared transactions by id and digest.

**Test.** `TestAVoteAndItsOutcomeAreForOneDigest` in `client`, and its twin in `sdk/node/test/offline.test.ts`.

**Tried and dropped.** Following a vote by repeating it, which checks the digest for nothing. A terminal that is suspended meanwhile would never hear the outcome.

**Cost.** At first one more read for a voter that had to ask for an outcome. [Answers now carry the digest](pending-call-told-of-other-terms.md).
