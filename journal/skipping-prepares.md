# Not asking a shard that cannot say no

**Problem.** The common payment debits the coordinator's own account and credits one or two elsewhere. Preparing those credits took two of its four log rounds, and half its link messages,
to hear an answer that is nearly always yes.

A credit can be refused only if the account does not exist in that currency. Balances are 128-bit, credits ignore leases, and accounts never change currency. So one yes is true until the account [begins to close](closing-accounts.md), which waits for every shard to hear of it.
The question is how the coordinator comes to know.

| Option | Verdict |
|---|---|
| Assume that it exists, and send bad credits to a suspense account | Breaks atomicity as users mean it. The model's variant that guesses fails |
| Every shard keeps a directory of all accounts | 20 million entries on each of 48 servers, to serve 200,000 merchants |
| Remember each account that has said yes | Sound, but each of 16 leaders must meet each merchant. By arithmetic on the Zipf tail, a quarter of payments would still miss after a minute. Not built |
| **On a miss, prepare as before, and also ask the owner. It answers for the whole block of 4,096 numbers if it can** | Chosen (`754a425`) |

The owner checks the block when asked, so it keeps no state for this. Accounts with scattered numbers fall back to being learnt one by one. The knowledge is soft and bounded; the leader's choice is logged
with the proposal, which the model showed to be necessary.

**Measured,** `peak.yaml`, messages counted for each commit:

| | Always prepare (`e4476d8` and before) | Skip | Plain two-phase commit |
|---|---|---|---|
| 4 shards, three runs each in turn | 6.94, 6.94, 7.15 | 5.07, 5.04, 5.04 | |
| 16 shards | 8.48, 8.80 | 5.77, 5.75 | 9.3 |

The machine was too busy during the runs in turn for their waits to mean anything, so the gain in wait is known only as rounds: two fewer without a voter. With a voter the prepare overlapped the voter's thinking, and the gain is in work alone.

**What it costs.**

- A payee no longer sees most payments as `incoming` while they are open. Authorisations, which stay open long, are always prepared so that it does.
- If the payee's shard has just lost its majority, the payment commits and is *unknown* until that shard returns, where it would have aborted at its deadline. A leader stops skipping as soon as
  the owner falls silent, so this is a window of 700 ms.
