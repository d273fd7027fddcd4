# A few members could stop everyone's authorisations for 30 days

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Ten members in turn filled a room of 1,000 with authorisations of a cent. They were revoked and suspended, and an honest member's first was still refused.

**Cause.** That of [rooms-taken-in-turn](rooms-taken-in-turn.md), for places that are kept for 30 days.

**Fix.** The same guarantee. After twenty hoarders, each honest member still has thousands of the default 500,000 places on a shard.

**Test.** `TestRevokedHoardersLeaveRoomForAuthorisations` in `client`.

**Cost.** As there. What hoarders hold stays until its deadline: aborting it at a revocation would void an honest shop's sales when it loses a till.
