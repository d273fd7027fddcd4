# Receipts

## The problem

Everyone who learns an outcome learns the same one, but only by asking the cluster, and only if they are a party. A customer could not show a courier, an auditor or a court that it had paid.
A proof must be checkable with no credentials and no network, years later, and must cost nothing to the payments that never need one.

## When to sign

`BenchmarkSignReceipt` took 71 to 88 µs in three runs on a busy shared machine. On the same machine, `BenchmarkPayment` has a follower of each shard apply a whole payment in about 10 µs.
So signing every outcome would cost far more than applying it, and storing 70 bytes of signature would add nearly a third to history.

A receipt is therefore made on request, and not kept. It is the answer to a `Status` with its detail, which the door signs. That one choice settles several questions, with no new rule in the state machine:

- It says "committed" only after the leader's gate, so never while a shard has yet to apply the payment.
- A sealed or archived payment is read as any other is.
- It goes to exactly those who may read the payment, payees among them.

The leader charges 16 for it, where a status costs 1, so members take turns and budgets apply. The door signs on another goroutine, one at a time and each member in turn, so that receipts for many shards cannot take more than one core.
A request that has not had its turn in time is refused as overloaded.

## Who signs

| Option | Why not |
|---|---|
| The authority | No server has its key, and none should. |
| One key for the cluster's receipts | Every server would hold it, so one lost disk would void every receipt. It would need its own rotation. |
| A majority of the shard's replicas | Servers are trusted not to lie, and a thief of one server's key can already make real payments. |
| A proof from the chain of segments | There is none until the payment is sealed, an hour or more later, and the head of the chain would need a signature too. |
| **The server's own key** | Chosen. It is already issued, renewed, rotated and revoked, and the receipt carries its certificate. |

None of the others was built. The same authority certifies terminals and operators, so a checker must read the role in the certificate. A check of the chain alone would let any till sign its own receipts.
The key also signs handshakes, so what is signed begins with a label that they cannot. The statement travels as the bytes that were signed, since protobuf has no canonical form.

## Years later

The checker reads no clock. It requires the receipt's own dates to lie within the certificate's, and it accepts the retired authorities that [`ca.pem` keeps](authorities.md), but only for the certificates that it lists, since [a thief may have the key](bugs/stolen-authority-forges-receipts.md).
Without a timestamp from someone else, nothing shows that a receipt was signed before a key was stolen. So a revoked server's receipts are all refused, and that is bearable only because a new one can be had at any time.

## What is left

The terms alone would not do for a statement. After a partial capture they are not what moved, and a checker that read them would believe in a larger payment than was made.
So the statement also lists the legs as they were posted, and the command line shows only those.
