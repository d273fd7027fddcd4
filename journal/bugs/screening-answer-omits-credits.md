# The answer to a screening left out credits that its owner had not voted on

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** In 27 of 30 tries under load, `Screen` showed a screened account with nothing incoming, and its balance then rose by payments that did not name its owner.

**Cause.** The answer is made when the change is applied, and is held until every shard has heard. It was brought up to date only if the account was closing.

**Fix.** A screening is answered with the account as it is when the wait ends, unless another screening has replaced it. The answer to another change that waited gets the new amounts, unless the account's minimum has changed again.

**Test.** `TestAnAnswerThatWaitedForAScreeningHasEveryCredit`.

**Cost.** None.
