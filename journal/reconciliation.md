# What a payee can learn

## The problem

A shop saw a credit in its feed, with a payment's id and nothing else. It could not tell which order that paid, and when it asked about the id it was told that it was no party.
Nor could it list its own accounts. Whatever mends that must cost an ordinary payment next to nothing, and work as well for a payment that was sealed a year ago.

## Who may read a payment

The coordinator has the payment, and does not know who owns the credited accounts. It usually never asks their shards anything: a credit to an account that is known to exist travels with the commit.

| Option | Against |
|---|---|
| Prepare every credit, and have the answer name the owner | Four rounds of the log in place of two, for every payment |
| Have leaders learn owners as they learn that accounts exist | One fact now covers 4,096 accounts. With owners it would cover one |
| The payee names its account in `Status` | Every tool that has only an id would need the account too |
| The door asks the accounts' shards, after a refusal | Two more round trips, for payees only |

We chose the last. A coordinator that refuses a stranger a committed payment tells the door which accounts it has. The door reads each in the caller's name, and at its expense.
If one may be read, it asks again and names that account. The list travels inside the refusal, in a field that is never sent on, so a path that forgot about it would only refuse.
The rule is simple to state: you may read the payments that are on your statements. A payment that aborted is on none, so a payee does not learn that its customer was short of money.

There is a price. A stranger who has a payment's whole id gets the same refusal as before, but a moment later if the payment committed, and gets `unavailable` if one of its shards is down.
Saying "not found" then would hide that, and would tell a true payee something false.

## References and refunds

Both go into the terms, and from there into the commit's message and each posting. Otherwise reading a day's feed would take one look-up for each posting.
They are carried as one encoded string, which is a single byte when it is empty. As two plain fields they would add 56 bytes to every posting in memory, where this adds 16.

No shard checks a refund against its original. The original may be in the archive, which a state machine cannot read, and a running total would change a record that is sealed.
A refund spends only its signer's money, so a false claim harms no balance.

## Finding by reference

A statement takes a reference as a filter, and charges for the postings that it looks at. We had meant to add an index to each segment, but a search would then read one block of every segment,
and a shard under full load seals several in a minute. Following the account's own postings reads one block for each posting, which is less for all but the busiest accounts.
Those can give a range of dates, whose start is indexed already. One index over all history would be best, and would be live state that grows for ever.

## Listing accounts

A page looks through at most 16,384 of a shard's accounts, in the order of opening. An index by member would cost memory for each of millions of accounts, to speed up a call that is seldom made.
