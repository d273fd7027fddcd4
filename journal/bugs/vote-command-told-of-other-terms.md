# `tollgate vote` said "committed" of terms that it had not agreed to

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for remembered-yes-after-restore.

**How it showed.** A shop said yes to 50.00, and waited. A restore lost the payment, and the buyer gave its id to a payment of 0.01. The shop's command printed `committed`, and exited with 0.

**Cause.** The earlier fix checks the digest in a call that votes. The command signed in one call and waited in another, `Wait`, which knows only the id. The comment on `Sign` gave every program that advice.

**Fix.** The command waits with `Vote`, and the comments say to. It now exits with 4, and says that the id has other terms.

**Test.** `TestAVoteIsNotToldTheOutcomeOfOtherTerms`.

**Cost.** One more read for a yes that has to wait.
