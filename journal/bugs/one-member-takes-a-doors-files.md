# One member could take all of a door's files

**Kind:** security (denial of service). **State:** fixed. **Found by:** a review of the limits.

**How it showed.** Once one member's connections had filled a door, every other terminal was turned away for as long as they stayed.

**Cause.** Files went to whoever came first. Each caller has a limit, but a member may have many callers, and connections that ask for locks are allowed beyond it.

**Fix.** At a full door a newcomer displaces the newest connection of the caller that has most, down to two. Failing that, it displaces one of the member that has most. The loser is left with at least as many as the newcomer, so the two do not take turns.
Only a caller's first two connections can displace by member, so a few hostile callers cannot drive out a large member's tills.

**Test.** `TestAMemberCannotKeepOthersOutOfAFullDoor`, `TestACallerCannotKeepItsMembersOthersOutOfAFullDoor` and `TestOneCallerDisplacesOnlyTwoTillsAndARevokedOneNone`.

**Tried and dropped.** On paper, a fixed share for each member. It would waste the files of a cluster that has one large member.

**Cost.** A door that is full of honest terminals now closes some of the largest member's connections, where it turned newcomers away.
