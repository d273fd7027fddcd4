# Daily limits, and required fees and voters

**Problem.** In a trial, a till that was limited to 20.00 a payment spent 400.00 in two seconds, and a shop left the network's fee out. None of the options below was timed. They lost on the argument.

## Daily limits

| Question | Chosen | Over | Why |
|---|---|---|---|
| When does a debit count? | When it is held | At its commit | A prepared debit cannot be refused, so racing ones would all pass |
| Which day? | The date's, once the shard has counted the last day's length | The last 24 hours; the wall clock; the id clock | A rolling day needs a list of debits. A wall clock that flaps at an election would give a new day each time. The id clock [never comes back from a wrong one](bugs/wrong-clock-moves-the-day.md) |
| A terminal's limit | On each of its named accounts | Over all accounts | No shard sees all its payments. Without the list, a thief would get the limit once for every account of its member |
| Whose limit? | The owner's and the operators', apart | One | The owner could lift the operators' |
| Where? | A bit on the account, and rows | In the account | Twenty million accounts would grow. A limited debit pays up to three reads of rows |

A part remembers what it counted and on which day, so that it gives back only that. I first let a raise count just its difference, but then its void gave back only that. Now it takes over its hold's count, and returns it if it aborts.

## Requirements

The coordinator has the terms, and only an account's shard knows the owner. Judging only the proposer is dodged by an accomplice who proposes, and judging signers too by making the accomplice a delegate.
Sending the terms with each `Prepare` would make every payment pay. So `Prepared` names the owners and signers of whom something is required, which is usually nobody, and the coordinator judges them.

**A payment that only credits the member is not judged.** Credits [skip their prepare](skipping-prepares.md), so that would need [a closing's round](closing-accounts.md) for each of the member's accounts. And a stranger who pays a shop cannot know its fee.

A share is rounded up, or small payments would pay nothing. A currency with no fee is refused, or a member would move to it.
