# Authorisations

## The problem

A hotel must know on Monday that it will be paid on Friday, and only then knows how much. All that we had was a proposer that votes later. Its payer could say no at any moment
before the end, the hold lasted five minutes at most, and it was all or nothing. Raising the timeout would not do: a few hundred thousand such holds would fill the room that every payment needs.

## The options

| Option | Against |
|---|---|
| Two payments, through an escrow account | The cluster would have to release the escrow by itself at the deadline, as a third payment that nobody proposed. |
| A hold as a new kind of object, which a later payment draws on | Its own ids, timers, limits, sealing and audit. The drawing payment and the hold's expiry would race on two coordinators |
| A pause in the payment that we have, before its last vote | Open authorisations stay in memory, like any open payment |

We chose the pause. It adds one state and no message between shards. A prepared shard already waits for ever, and a payment that outlives its segment already had a place to go.
Capture is the proposer's yes, and void is its cancel, so both were already safe to repeat.

*Authorised* is a state, and not a flag on *pending*. Clients and doors wait while a payment is pending, so a flag would have kept a watch open at a door for a month.

## Who bears a partial capture

A payment can have several credits, and the payee writes the terms. If it could name each leg's amount, it would take the whole difference out of the fee.
Scaling every leg needs a rule for rounding, and shrinks a fee that was meant to be flat. So there is one debit, the first credit is the payee's, and only those two change.

That was not enough. The payee could list the fee first, and the coordinator does not know whose an account is. The account's own shard does, and now refuses to prepare
that credit unless the proposer's member may use the account. A fee in proportion to the captured amount cannot be expressed: it needs a second payment.

There is one capture under its id, and [others have their own](drawing-on-holds.md). When two tills race with different amounts, the log picks one. The other must not hear "committed", which it would take for its own amount, so it is refused as `id_reused`.
The amount is part of the outcome, so that holds after sealing too.

## What may not undo it

- **A no** is refused, once the payment is authorised. Until then it aborts as ever.
- **A revocation** is looked at when the payment is authorised, and not at the capture. Terminals are lost all the time, and a thief who could authorise could have paid outright.
- **A lease** cannot fence an authorisation. At the lease's end we would have to recall it, which lets the holder withdraw by releasing, or keep the next holder waiting for weeks.
  Dropping the pin on authorising would work, but would weaken the promise that a holder's payments have landed before the next grant. So such terms are refused, and an account that is always leased cannot be authorised against.

Since a yes now ties money up for a month, the clients' consent must name the time as well as the amount. A program that knows nothing of authorisations therefore votes no.

## What we missed at first

The deadline clock counted at most a day of the time without a leader, which was plenty for five minutes.

A payee can name anybody's account as a further credit. That account then cannot finish closing until the authorisation ends.

We expected a few empty fields to cost an ordinary payment nothing. With those for [ids](ids-of-members.md) and [references](reconciliation.md) they added 3,900 instructions to the 59,400 of
`BenchmarkPayment`, as cachegrind counted them with 300,000 accounts. Short cuts in the codec for small numbers and empty strings, and a cheaper comparison of ids, won back 3,500.
