# A member as a voter

## The problem

A shop had to name one terminal of the payer's bank. In a trial, gateway 1.100 was down and 1.101 was listening. 1.101 was not invited, its vote was refused, and the payment timed out.
The only way round was to share one key among machines. And a program on the JSON API could not learn that it was invited at all.

## The decision

A signer or voter may be a member, written as its terminal number 0. Suspensions already used that, so terms, digests and records of other payments keep their bytes.
The first vote in the log that a gateway casts for the member is its vote. [docs/banks.md](../docs/banks.md) has the rules.

| Question | Chosen | Over | Why |
|---|---|---|---|
| Whose vote is it? | The hello and the vote each say `for_member` | Working it out from the terms | The first release's client checks consent only for debits whose signer is *itself*. Had it been invited for its member, a handler that says yes would have signed any debit of the bank's. The flag also lets terms name both a member and its gateway |
| Who may cast it? | A gateway with no confinement | Any unconfined terminal; holding a gateway to its limits | Tills are unconfined by default, so any of them could pass the bank's own fraud check. With limits, one gateway's yes would abort what its sibling could have signed |
| A refused gateway | Ends nothing | Aborting, as for a confined signer | Its sibling may yet vote |
| A sibling's opposite vote | Is never logged | A no that still aborts; evidence | Gateways need not know of each other. A late no would also let a bank withdraw a yes to an authorisation |
| Revocation | The gateway that cast the yes is recorded, and replaces the member in the Prepare | Checking only at the coordinator | The proposer chooses the coordinator, and could choose one that has missed a revocation |
| Inviters | Each gateway's own list | A list for the member | One setting fewer. The price is that a stranger's payment times out, and is not refused |
| Who is asked? | The one with the fewest open | All; a hash of the id | Asking all multiplies the bank's work by its gateways. A hash goes on giving half to one that hangs or is slow |
| A gateway that hangs | Another is asked after 1 s if it has cast no vote meanwhile, and otherwise at half time | A fixed wait | A fixed wait doubles the work of a bank whose customers think, and of one that is overloaded |
| Who hears the outcome? | Those asked. All, if one has gone or the leader is new | Logging who was asked | That would be an entry for each invitation. Notices can be lost anyway, so a gateway must be able to ask |

The options that lost were reasoned about, and not built.

## Polling

A connection that polls is an ordinary listening session, whose carrier hands each batch to the next poll. So it has the bounds, charges and presence of a stream, in about 130 lines.
We first drew a mailbox for each terminal with a cursor, so that a poll could come on any connection. It needed its own account of memory, since a door counts that by connection.
Tying it to the connection also removes the cursor: an answer is lost only with its connection, and a new one is sent every open invitation.

A poller cannot be given a stream's hints, so it gets only `leave`. Our first version said that at once at a drained door, and would have at any door that missed a shard.
When every door is like that, a poller that obeys never stays long enough to be invited. Now the poll waits first.

## What it costs

- A vote and an invitation are a byte longer in the log and between servers. A record has the list of gateways only if its terms name a member.
- That list was first a slice in `commit.Record`. It took `commit.Payment` from 504 bytes to 528, and so into Go's next size: `TestMemory` found 1,055 bytes for each open payment, over its 1,024. It is now a pointer.

In one small `drill business-day` on a busy machine, 57 gateways were closed just as they were asked, and none of the 60 sales through banks failed.
