# A door does not refund a call that it gave up for having lain unread

**Kind:** suspected unfairness (P105). **State:** refuted. **Found by:** a tester of the fix for [late-answers-after-a-blackout](late-answers-after-a-blackout.md), by reading.

**What was suspected.** The delay is the door's, yet the caller's member loses credit for it.

**Why it is no bug.** That is [the rule](../../internal/node/admission/README.md#a-flood-is-not-read) for every call that is left to run out of time. Credit bounds what a door reads in vain, and a flood is what leaves calls unread: with a refund, each of its calls would pay for the next.
A caller that owes no more than 32 never waits, and credit comes back by itself. Nor does a wait for credit feed itself: a call that has lain too long to be answered in time gets the usual time again, and is refunded when it is served.

**Test.** `TestACallThatIsGivenUpForHavingLainUnreadCostsCredit`, and `TestAMemberThatIsOutOfCreditHasOnlyItsQuietCallersRead`.
