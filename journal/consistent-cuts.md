# Consistent cuts, for audit and backup

**The problem.** Under load a payment is nearly always applied on one shard and not yet on another. If each shard is read at a
moment of its own, an audit finds money from nowhere, and a backup holds a credit without its debit. All figures here are from
one 32-core machine with a load average of 70 to 150 from other work.

## Getting one picture

| Option | Why, or why not |
|---|---|
| Stop taking payments and let the links drain | An outage for every audit, and it never drains while one voter thinks. Not built. |
| Ask every shard at once, and hope | Wrong whenever one shard hears late. See below. |
| A marker message on every link (Chandy and Lamport) | A message for each pair of shards, and an entry would have to be split at a marker. Not built. |
| A cut number on every packet between leaders | A shard that sees a higher number takes its own part before it logs anything from that packet. The cut is a field of the log entry, so every replica takes the same part. What is on its way is already in the sender's outbox, so nothing else is recorded. **Chosen.** |

Taking a part is a checkpoint and a Pebble snapshot. Twenty audits each, of 4 shards x 3 at 2,000 payments a second:

| The door asks the shards | Packets carry the number | Audits that found differences |
|---|---|---|
| at once, as it does | no | 0 |
| one after another | no | 13 |
| one after another | yes | 0 |

The first row was a surprise: on one machine the request reaches every leader sooner than a message can be logged and applied.
So a drill that passes says little about this rule. The simulator, which delays each shard's request by up to 200 ms, checks it.

**What we got wrong.** At first only link packets carried the number. Then leaders began to tell each other that an account
exists, outside the links, so that a credit can skip its prepare. An account could be opened after its shard's part, and be
paid before the coordinator's. The restored shard would have stopped on a credit to no account. Review found that, and no test
had. The rule is: whatever a leader learns from another shard brings that shard's cut.

A cut follows the links, not the clock. Of two unrelated payments made while it is being taken, it may have the later alone.

## Comparing without fetching

The rows are far too many to bring to the operator. Each server sums 64-bit hashes instead: of its rows, of the legs that it has
committed for each shard, and of the postings that it has made for each coordinator. A sum needs no order, so the coordinator
and the ledger need not sort alike. Where two sums differ, the audit asks for 256 partial sums, by the next byte of the hash,
and follows one that differs until both sides are short enough to list. Each step is a pass over the shard, and only a failing
audit pays for it. Servers do not lie, so the hash need not be cryptographic.

Legs that are on their way belong to neither sum. So the audit first reads each shard's link cursors and gives them to the others.

Reading is limited by time and not by bytes: 2 ms of work, then as long at rest. A busy machine stretches both. Collecting garbage and sending are outside the limit.
[Auditing history](audit-tallies.md) has the figures, and says how an audit does without the sealed rows.
