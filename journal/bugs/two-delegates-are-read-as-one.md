# Two delegates in one cell were read as a third member

**Kind:** wrong answer, security. **State:** fixed. **Found by:** a tester of the commands.

**How it showed.** `101 102` made member 101102 the delegate, which then emptied the account.

**Cause.** A space or a comma before three digits was taken for a group of thousands.

**Fix.** A member's digits may not be grouped, whether it is a delegate or the owner.

**Test.** `TestSeveralMembersInOneCellAreNotReadAsAnother` in `internal/ops/accountfile`.

**Cost.** A sheet that formats members' numbers with thousands must be saved without that.
