# Guarding an account

**Problem.** Any member could name another's account as the fee of an authorisation, and [keep it from closing for 30 days](bugs/stranger-delays-closing.md). Nothing that a shard stores tells that from a real fee, so the owner must say.

The options were weighed on paper, except the first, which failed the story `authorisations`.

| Option | Verdict |
|---|---|
| An account opts in to strangers' credits | Every fee that works today would abort after the upgrade |
| A closing voids strangers' authorisations | A shop would lose a sale because its fee's account closed |
| An account opts out of all strangers' credits | No shop could use it. And a payment's credit may skip its prepare, and then cannot be refused, so each change would need a closing's round of every shard |
| A list of the members that may name the account | It would also serve a fee's account, but needs a row of any size and a read of it in each prepare. It can be added to a guard later |
| **An account opts out of strangers' authorisations** | Chosen. Their credits are always prepared, so one bit on the account's shard decides. Other payments end within a vote timeout |

The bit fits beside those of a freeze and a closing, so an account is no larger, and a payment that is no authorisation never looks at it.
The planted bug `fee-skips-its-guard` lets an authorisation's credit skip its prepare, which the simulator must catch.

A guard is not a fourth field of `SetControls`. That call replaces all its fields, so an older client's freeze would lift the guard in silence. It has its own version too, or an owner could make an operator's freeze conflict again and again.

**What remains.** An authorisation that came before the guard stands. That includes one that comes between an account's opening and its guard.
