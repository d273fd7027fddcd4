# Members that came in turn could take a whole room

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Sixteen members, one after another, took all 32,768 places for fences, and a newcomer's fenced payment aborted. Fifteen to twenty did the same to invitations, claims and open payments.

**Cause.** A member may take as many as remain free. That evens out only if holders let go. Those that do not get a half, a quarter, and at last everything.

**Fix.** `quota.AdmitsAmong` adds the door's guarantee: a member may always have an equal part of a quarter of the room, among those that hold any. Every room of a shard uses it, and so does the leader's queue.

**Test.** `TestHoardersThatComeInTurnEachGetAPart` in `internal/base/quota`, and `TestMembersInTurnCannotTakeAWholeRoom` in `client`.

**Cost.** A room can now be overfilled, but the test's 100 hoarders stay within twice its size. Only operators add members. A rule of version 1 changed.
