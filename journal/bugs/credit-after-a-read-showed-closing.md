# A read showed an account as closing, and a later payment credited it

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the core, and the outside check, after the fix for credit-after-closing-was-confirmed.

**How it showed.** While links flapped, `GetAccount` said `closing`. Two payments that were proposed 55 and 300 ms after that answer credited the account.

**Cause.** [The first fix](credit-after-closing-was-confirmed.md) held back only the answer to the change, and excused reads in the page.

**Fix.** No answer shows an account as closing until every shard has heard. `GetAccount` and `ListAccounts` wait as the change does.

**Test.** `TestAClosingIsConfirmedOnlyWhenEveryShardHasHeard`.

**Tried and dropped.** On paper: showing the old controls meanwhile. Their version would be refused by the next change, or one version would have two values.

**Cost.** If a shard fails just as a closing begins, that account, and the page of a listing that has it, cannot be read until the shard is back.
That [kept the clients from freezing it](freeze-waits-for-a-closing.md), until their read before a change was excepted.
