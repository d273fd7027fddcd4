# After an accepted loss, a commit of a forgotten debit crashed its shard

**Kind:** hang (P22), and a split payment (P2, P8). **State:** fixed. **Found by:** a tester of the fix for [debits-while-a-shard-recalls](debits-while-a-shard-recalls.md).

**How it showed.** On real processes, a debit waited for a lease, and was prepared when that was released. Its shard then lost that with two disks, and the other shard committed.
After the loss was accepted, the link stopped. The next leader logged the commit, and two of three replicas panicked at every start: `committed though … was not prepared`.
It happened if the lease ran out during the recall, and also if the lease still ran when the commit came. The second way is older than the recall.

**Cause.** There were two.

- A leader doubted a packet whose sender had applied messages that this shard never sent, and took the packet's messages all the same. Only the leader's memory says that a link has stopped, so each new leader took them before it found out.
- A blocked debit whose turn came during the recall was rejected. The lost disks had said yes under that number, so the link's ends could never agree again.

**Fix.** A leader takes no message from a packet that it doubts. So a message is logged only if each end's applied messages are the first of those that the other has sent, as they are when nothing is lost.
A blocked debit stays blocked during a recall. It is judged when that ends, or when the next lease does, if the account has been leased again. If that sends the same yes, the link goes on and the payment ends.

What a link message could stop a replica with:

| Panic | What prevents it |
|---|---|
| A commit with nothing prepared, or with a leg that is not; a leg finished twice | The commit follows a `Prepared` that this shard knows it sent, and only the decision ends that hold |
| A payment that would commit too early, on a yes to a forgotten `Prepare` | The `Prepared` follows a `Prepare` that this shard knows it sent. Likewise `Cleared` and `Closing` |
| An unprepared credit to a lost account | It rests on no link message, so `Postable` holds it back, as before |
| An acknowledgement of what was never sent | A doubted cursor is not taken, as before |

A sound link cannot be stopped by this. Messages are sent only from applied state, so a true leader knows all that the other shard has applied, and that shard's true leader has applied all that was trimmed.
Only a deposed leader's packets, a packet to one, or a packet that was overtaken can be doubted. Each is as if the network had dropped it.

**Test.** TestACommitWaitsUntilAForgottenDebitIsPreparedAgain (removed with `--accept-loss`) (both ways), TestAShardTakesNoAnswerToAMessageThatItHasForgotten (removed with `--accept-loss`) and `TestADebitThatWaitedForALeaseIsNotMadeWhileItsShardRecalls`.

**Tried and dropped.** Considered only: having `Postable` hold back a commit whose part is not wholly held. It would judge by applied state, behind the messages that are only logged, and would cover one kind of message.

**Cost.** A rule changes. The messages of an overtaken packet may wait for the next resend. If the shard does not say the same again, because the debit is no longer allowed or other messages came first,
the link stays stopped until the cluster is restored, as the runbook says of any link that had a part in a loss.
