# What a yes signs

## The problem

A yes agrees to all of a payment's terms, so it signs every debit that names the voter as its signer. The proposer writes those
terms, and anyone may invite anyone. The API's page said "read the legs first", and left it there.

Our own example did not read them well enough. The theatre's gateway refused a debit of the account that sells seats, and of no other.
A buyer paid 50 for a seat and added a third leg, which took 2,000,000 from another of the theatre's accounts, with the gateway as
signer. It committed. `TestABuyerCannotHaveTheGatewaySignTheTheatresMoneyAway` repeats that. The samples in the Go documentation and
the Node README had the same shape: they limited each leg's amount, so a payment could take that much from each of 15 accounts.
If the authors get it wrong three times, the default is at fault.

## The options

| Option | Why not |
|---|---|
| Mend the examples | Every application would still start unsafe, and only its author's care would change that. |
| Put the debits in the vote, for the server to check | The digest already binds a vote to its terms. A client that copies the debits from the invitation is no safer, and each vote grows. |
| A list of accounts in the client's configuration | A bank's gateway signs for millions of accounts, and what each customer has agreed to differs from one payment to the next. |
| Have the handler return the debits in place of a boolean | Safe, but a voter that only ever approves deliveries would have to change too. |
| **A second handler, whose absence means "nothing"** | Chosen. |

## The choice

A `Consent` lists debits, each with an account, a currency and the most that it may take, and leases, each with a resource and a token.
The client sends a yes only if the consent covers all that the terms ask of this terminal. Otherwise it votes no, and says why. Older programs
compile, and those that signed debits now decline them until they name them.

Leases are included because a yes lends them: the payment commits only while the lease is current, and the lease cannot pass to the next holder until that payment is settled.

The check comes after the application's own answer, and not before. Before would spare the theatre a transaction that it then rolls back.
But a handler may return an error to leave a payment to a person, as `tollgate listen` does, and the client must not vote no over that person's head.

A yes by hand carries only an id and a digest, so the client first reads the terms, at the cost of one more request. If they ask for
too much it casts no vote at all, since a person who forgot a flag does not mean no. Invitations carry their terms, and cost nothing more.

## What we guessed wrong

We took proposing to be safe, since the proposer writes the terms. The till's example takes the customer's account and terminal as input. Given
the shop's own savings and the till itself, it paid for the order with the shop's money. A library cannot tell which parts of its arguments came from a
stranger, so this stays the caller's duty. The same check is exported for it, and the till uses it.

A consent is not a budget. One that allows 50 allows it in every payment to which the application says yes. For that reason there is no helper that makes a handler from a fixed list.
