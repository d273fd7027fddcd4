# Which payer anchors

**Problem.** At the peak the p99 was 42 ms, though that of payments with voters was 36. The classes showed why: one payment in ten has two payers, and theirs was 48.

The anchor was the first payer, who is usually the proposer's. The second payer's debit cannot be held until its signer has voted. So after the vote it took a round on that payer's shard,
and another at the coordinator: five rounds, where other payments take three.

**Options.**

- Hold the debit before it is signed. Then a stranger could freeze anyone's money.
- Send the prepare as the vote arrives, before it is logged, or let the last participant decide. Either saves one round, and changes the protocol.
- **Anchor at the payer who signs later** (`a37b5f7`). Its debit is then held in the entry that counts its vote. The proposer's own is signed from the start, so it is held
  on its shard while the voter thinks. This saves both rounds, and the servers do not change: it is the clients' `NewID`, and the load generator's copy of it.

| p99 in ms | All | With voters | Two payers | Leased |
|---|---|---|---|---|
| One machine, 4 shards: first payer | 30.8, 31.8 | 26.9, 29.0 | 34.9, 37.0 | 38.4, 40.0 |
| The same: later signer | 30.4, 27.5 | 29.5, 26.8 | 33.4, 29.9 | 38.1, 34.5 |
| 12 VMs, 62,500 terminals: `e518b03` | 35.1 | 33.0 | 41.8 | 44.9 |
| The same: `b3104f5`, which has other changes too | 31.6 | 31.1 | 35.0 | 38.9 |

On one quiet machine with 16 shards, in turn, three runs each of `peak.yaml --terminals 20000 --accounts 2000000 --rate 20000 --duration 8s --warmup 3s --parts 16 --followers`:

| p99 in ms | All | With voters | Two payers |
|---|---|---|---|
| `334ab7a` | 64.7, 58.8, 57.2 | 57.8, 50.3, 48.6 | 76.2, 65.5, 63.1 |
| `e311ebc` | 52.4, 50.1, 51.7 | 50.2, 48.2, 49.7 | 59.6, 56.7, 58.4 |

So the p99 stood 6 to 18% above that of payments with voters, and now stands 1 to 5% above. Messages a commit did not change.

**The price.** If the proposer's own account lacks the funds, voters are now invited before that is known. A payment with two later signers still takes five rounds, if the second votes last.
