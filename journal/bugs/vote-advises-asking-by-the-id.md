# `tollgate vote` advised a command that goes by the id alone

**Kind:** misleading advice. **State:** fixed. **Found by:** a tester of the fix for [vote-command-told-of-other-terms](vote-command-told-of-other-terms.md).

**How it showed.** A yes that gave up waiting said to ask with `tollgate payment status --wait`. After a restore, that says `committed` of whatever terms the id has by then.

**Cause.** That fix changed how the command waits, and not its advice.

**Fix.** It advises `tollgate payment why`, which shows the terms with the outcome, and says to check them.

**Test.** `TestAVoteThatGivesUpDoesNotAdviseAskingByTheIDAlone`.

**Tried and dropped.** On paper: advising to repeat the vote. That reads the terms afresh, so it would say yes to the other ones.

**Cost.** That command does not wait.
