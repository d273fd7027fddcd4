# An id belongs to a member

## The problem

An id named the terminal that proposed it. A bank that ran two gateways behind a load balancer stored an id, sent it through one gateway, lost the answer,
and sent it through the other. If the id named the first gateway, the second was refused. If each gateway filled in its own name, as the API let it,
there were two ids, and the customer was charged twice. [The story `gateways`](../internal/shard/testdata/gateways) begins with that.

Three things stood in the way of simply dropping the terminal from the id. The proposer signs the debits that name no signer, so two gateways' copies of
one request have different terms. Revocation, deposits and votes need to know which terminal proposed. And programs build ids by hand, with their own terminal in them,
and compare them with the ids in answers and postings.

## The options

| Option | For | Against |
|---|---|---|
| The id has only a member | One spelling for each payment | An id that a program built no longer equals the one in its answer |
| The id is rewritten to name the terminal that sent it first | The smallest change, and no more bytes | An id that one gateway stored and another sent comes back in the feed spelt differently. That happens only after a failure, so no user's test would see it |
| The second gateway acts in the first one's name | Nothing changes in the state machine | Any terminal could sign for any other, even after that was revoked |
| The terminal's number is a label, and the terms name the proposer | A stored id comes back as it was stored | Two to ten more bytes in each record, and two spellings of one id are possible |

## The choice

The last. A coordinator finds a payment by member, anchor, time and key. It keeps the id as it first arrived, and every message between shards and every posting has that
one, so only the two look-ups had to learn to ignore the number. The door writes the caller into the terms, where the digest covers it, and voters see it.

A repeat is compared with the first terms field by field. A signer or holder matches if it is the same terminal, or if it is the sender on both sides.
Comparing only the signers' members would be shorter, but then a request that needs the head office's signature would pass for one that does not.

If the proposer votes later, any terminal of its member may cast that vote by leaving the digest out. A terminal may also be a signer in the same payment, and its
repeated yes must not complete it: that one has the invitation's digest. Two terminals that disagree are not one that lies, so none of this is kept as evidence.

## What it costs

The number in an id is no longer authenticated. A voter that trusts one terminal of a member more than another must read the proposer in the terms.
The field inside the servers is called `Maker`, so that no rule can use it by mistake. The public field keeps its name.

A terminal can now cancel its own member's undecided payments, if it knows their ids. It could already read them.

The simulator sends one unfenced proposal in five from a second terminal too, and [a planted bug](../internal/lab/sim/planted/id-of-a-terminal.patch) that looks ids up with their labels starts a payment twice.
