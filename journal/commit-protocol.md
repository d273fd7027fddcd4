# The commit protocol

**Problem.** A payment has up to 28 parties, any of whom may lie or vanish, and touches up to 21 shards. Classic two-phase commit lets the
client coordinate. A client that tells one shard "commit" and another "abort" then splits the payment, and one that dies strands it.

**Options.** These were chosen between by argument, before there was code; only the last was built.

| Option | Why not |
|---|---|
| The terminal coordinates, and shards ask each other when in doubt | A liar's two stories can both be acted on before anyone asks |
| Byzantine agreement on the decision, 3f+1 coordinators | Pays for lying servers, which we do not have |
| Terminals as inner nodes of a commit tree, as in Rothermel's cheaper protocol | Groups of trusted shards on either side of a liar may end differently |
| Answer after one round, as parallel commits do | Durability asks for the decision on each shard before anyone is told |
| **Terminals are leaves; a shard coordinates, and its log orders the votes** | Chosen |

**Decisions inside it.**

- *The coordinator is in the id.* Deriving it from the terms would make a retry with its payers in another order a second payment.
- *Hold amounts, not accounts.* A fee account in half of all payments would otherwise serialise the network behind its slowest voter.
- *A vote's answer is the outcome.* The door holds a vote for about a second, so a voter costs three messages, not an invitation, a vote, a receipt
  and a notice. Every call on the stream is then answered within 2 s, and there is one mechanism for waiting instead of two.
- *Reads ride on the log.* The first design used Raft's ReadIndex, which costs four packets for each batch of reads. A busy leader logs an entry every
  few milliseconds anyway, and one that was stamped after a read arrived proves the same thing for nothing. It also gives the read a lease time.
  The price is an fsync for a read on an idle shard. We did not build ReadIndex, so there is no figure for it.
- *Sharing by "as many as remain free".* Every bound that strangers can fill uses one rule (`quota.Admits`). It needs no list of members and no weights.
- *Limits go through the log.* They decide answers, so two replicas with different cluster files would otherwise diverge.

**Wrong guesses.**

- The first version prepared nothing of a proposer's until its yes. So "authorise, then capture" held no money between the two, which is the point of
  an authorisation. The demo showed it. A proposer's own debits are now held when it proposes.
- That change reached a cluster of 65 machines before the matching change to the history checker did. The checker reported one breach in 1.4 million payments:
  a debit "within" another's lease. The payment's key showed that it had been proposed, and so held, 9.9 s before the lease. The checker had done its job on the rule that it knew.
