# Refunds

**Problem.** `refunds` was only a label. In a trial a sale of 20.00 took 540.00 in refunds, 500.00 of it to a third account. A check must work months later, when the sale is in the archive, which `Apply` cannot read. And a sale that is never refunded must cost nothing.

The options were weighed on paper.

| Option | Verdict |
|---|---|
| Each sale leaves a row with what can be refunded | Every payment pays, and the live state grows with a year of them |
| The sale's coordinator keeps the total | The refund would need its anchor, and the first release's clients choose another |
| The client sends a receipt | Every replica would check a signature, and old clients send none |
| The payer's leader reads its own history | A statement has no index by payment, and a link's messages cannot wait for a read |
| **The door's router asks for the sale as `Status` does, and logs its legs with the refund. The payer's shard keeps the total** | Chosen. It needs no new message, and the simulator runs it |

So a shard takes a door's word for a sale. A door's thief can act as any terminal already, so it gains only a false label.
The look-up is outside the links, yet no cut has a refund without its sale: the sale is told as committed only once the shop's shard has it, and the refund's debit is held there afterwards.

**My first design reserved at once,** as other credits are prepared. Anyone could then name the shop as signer, and hold its total for five minutes at a time. An early abort also told a stranger whether a guessed sale exists.
Both went with one rule: a refund's credits, and the look at its sale, come after every yes and every debit. That costs a refund a further round if its debit is not on its coordinator's shard.

**Usually only payers have a total.** A cap on every payee at what it got would stop a shop from giving back a sale whose fee it had paid.

**Forgetting.** Totals join a queue of rows, and each new one removes up to two whose 400 days are over. So no entry scans, and a shard with no refunds does nothing. The shard remembers the latest time that it has forgotten, and refuses up to there whatever its clock says.
A refund's deposit is 128 bytes more, for that row. Its commit [earns all of it back](bugs/paying-once-runs-out-of-deposits.md).

**A refund must not be a way round a fee.** At first a member that got a cent of a sale could give back all of it, and a refund could be refunded. Now a refund is no sale, and a payee that must pay fees has a total too, of at most its share and the fee.
Its own shard keeps that, since a total beside each payer's would allow the share once for each. A sole payee needs none, so the usual refund still writes one total. Refunds from before the requirement count only towards the payer's.

Before that, such a member could refund only a sale of which it was the one payee. That needed no total, but left a marketplace's sellers unable to refund at all.
