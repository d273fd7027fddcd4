# An interbank payment

**Chosen:** an owner screens an account, by the round that closes one. A no has six bytes of code. Terms have up to 2 KB of details, behind a flag.

## The problem

In an instant-payment scheme the payee's bank agrees to every credit, but ours could not insist: a credit committed without it. A no had no reason, so pacs.002 could not say "account closed".
Two names, two IBANs and an invoice line took 162 bytes, and a memo has 140. A payment that uses none of this had to cost no more than before.

## The options

Only the first of each group was built.

| Insisting | |
|---|---|
| **A mark on the account** | Other shards credit an account unasked, so a closing's round makes them stop. The account's shard then sends a message of its own before its yes, and the coordinator aborts if the terms lack the owner. No other payment's messages change |
| A field in every Prepare or Prepared | A byte for each payment that is prepared |
| A requirement on the member, kept on every shard | A coordinator does not know who owns a credited account, and would have to ask for every one |
| Adding the voter to the terms | Terms never change, and the proposer has their digest |

The whole member must be the party. If any of its terminals would do, a proposer could choose a till that says yes to everything.

| The code | |
|---|---|
| **Six letters and digits** | They fit in an outcome's padding, and are stored only for a decline. ISO 20022's codes have at most four |
| Eight bytes, or free text | Every payment in memory grows, and every screen must escape it |

| The details | |
|---|---|
| **A bit in the byte of `vote_later`** | Terms without details keep their bytes and their digests. Terms in memory grow by 16 bytes |
| A longer memo | It must be text, and is shown to people |
| In the remittance | Every posting would carry a copy |

Details are charged three times: in the leader's turn, in the deposit for each party, and in the room for open payments, which bounds memory.

## Measured

At 100,000 payments a second that used none of this, three runs before took 884 to 924 core-seconds in all, and three after 877 to 894. [The stream's entry](changes.md#measured) has the command.
What a screened credit or 2 KB of details costs has not been measured. The prices for details, and 512 for a screening, are estimates.

## What to know

- A second round on an account that is closing would let it take credits again, since a closing refuses only once no answer is awaited. So screening such an account begins none.
- The round is unchanged, so its model is. The new message has no model of its own: the simulator's seeds from 9 × 10^15 and a seeded test of delayed links cover it.
- Each account takes a round of its own. That suits a bank's few accounts with the scheme, and not a million customers'.
