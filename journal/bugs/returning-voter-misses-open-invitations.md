# A voter that returned was sent only 1,032 of its open invitations

**Kind:** other promise (sound payments abort). **State:** fixed. **Found by:** a tester of the voters.

**How it showed.** Of 3,000 invitations that had gathered for a till, 1,968 timed out while it sat idle.

**Cause.** The leaders sent them in one burst. The door dropped what was over the caller's limit for a second, and nothing sent those again.

**Fix.** A door that has dropped a caller's invitations, for any reason, has it arrive again once a second has passed with none dropped.

**Test.** `TestAVoterWhoseInvitationsWereDroppedArrivesAgain`.

**Cost.** Its first form [fed itself](recalled-invitations-crowd-out-new-ones.md).
