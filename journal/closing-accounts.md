# Closing an account that others credit without asking

**Problem.** Most credits [skip their prepare](skipping-prepares.md): the coordinator's leader knows that the account exists, commits, and sends the credit with the decision.
The account's shard cannot refuse it. That was safe because accounts lived for ever. Once one can close, a credit may be committed, or about to be, on any other shard,
while the account's own shard sees it empty.

None of these options was timed. They lost on the argument.

| Option | Why not |
|---|---|
| Prepare every credit again | Every payment pays for a rare event: 7 messages where it has 5, and two more log rounds |
| Let a late credit reopen the account | Leaders never forget, so credits would arrive for ever, and "closed" would mean nothing |
| Send a late credit on to a successor account, or back to the payer | The postings would no longer be the legs that the parties agreed to |
| Let a leader's knowledge expire, and wait that long | Safety would depend on time. A decision can wait in an outbox for as long as a shard is down |
| Every shard keeps a list of all closed accounts | It grows for ever, on every server |
| **Tell every shard, and wait for its answer on the same link as its credits** | Chosen |

The account's shard sends `Closing` down each link. The receiver asks for a prepare of the credits of its undecided payments that count on the account, [a slice in each entry](bugs/closing-stalls-other-shards.md), and then answers `Cleared`.
A link keeps its order, so every credit that it had committed arrives before that answer. Closed then means: closing, every answer in, and balance, held and incoming all zero.
That is worked out when the account is read, so the payment that empties it has nothing extra to do.

The operator is answered only when every `Cleared` has come. I first answered at once, and [new credits committed after that](bugs/credit-after-closing-was-confirmed.md).
Credits are refused only from then, too. At first each shard aborted them as soon as it had heard, and [a later one could still commit elsewhere](bugs/abort-shows-a-closing-early.md).

**Stale knowledge** can come back in three ways, and each needed its own rule. The simulator catches a planted bug in each of the first two, and the third has a test.

- The leader's cache. It forgets the account, and its block, when the `Closing` is applied.
- An entry that the leader made before that, and that is applied after it. Every entry already said how many entries its leader had applied, for checking replicas against each other.
  So the shard keeps one number, the entry that brought the last closing, and prepares all the credits of any entry made before it.
- An answer to a lookup that was overtaken. It carries the number of closings that its shard had begun, and is dropped if that is too low.

An answer about a block of 4,096 accounts lists those that are closing. Without that, every block would in time have a closed account, and all would be learnt one by one.

**Freezing needs none of this,** because it stops only debits, which are always prepared. That is also what banks mostly mean by it. To stop credits too, begin a closing, which can be called off.

**One rule for holds.** Controls act when a leg is prepared, and never afterwards. An authorisation can be captured from a frozen account, and into a closing one, which waits for it.
Recalling holds at a freeze would make the payer's yes worth less than the merchant was told. For the same reason a floor cannot be raised above what is available.

Closing is a request and not a test. I first meant to refuse it unless the account was empty, but a busy account is never empty at the right moment, and anyone could keep it open with a cent.
So credits stop first, and the owner pays the rest out. An overdrawn account needs credits, so it cannot begin to close.

**What it costs.** Each account has one byte of marks, in what was padding, and a row on disk once its controls have been set. A closing takes two messages for each other shard, and
there a look at every open payment, once for all the closings in an entry. It needs every shard to be up. A closed account stays in memory, since its number must never be used again.
