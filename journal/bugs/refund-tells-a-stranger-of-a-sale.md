# While a shard is down, a refund tells a stranger that a sale has committed

**Kind:** security (minor). **State:** fixed. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P135, P100.
**Takes:** an ordinary fault: a sale commits while one of its shards is down or slow. The stranger has or guesses its id, and one of its accounts.

**How it showed.** Expected: the same answer for a refund of that sale and of an absent id, since the shop has signed neither.
Got: `pending` for the absent one. For the real one, `unavailable`: "payment … waits for shards [1] to answer". So the stranger learns that it exists, has committed, and has that account and shard.

**Cause.** `beforeRefund` looks the sale up by way of an account to which the caller need have no right. It hands on every problem but `not_found` and `lost` (internal/node/router/refunds.go:29), and internal/node/leader/payments.go:155 gives this one only for a real sale.

**Fix.** Before it looks up another member's sale, the router asks whether the caller may use the account that the refund debits. If not, the look-up is *blind*: the leader gives the router a commit as soon as that account's shard has applied it, and waits for no other.
The question comes first in every case, so the same shards are needed whether or not the sale exists. It takes version 4.

**Options that lost.** Turn the refusal into "not found" afterwards: the half second of waiting would still tell. Call the sale absent until every shard has applied it: that was the first fix, and [aborted honest refunds](told-sale-is-not-refundable.md).
Give the sale before any of the refund's shards has applied it: a restore could then keep the refund and lose the sale.

**Cost.** One more read for a refund of a sale that another member proposed.

**What is left.** A sale from format version 1 has its earlier refunds added up from the payer's postings. While the payer's shard is down, that still gives a refusal which an absent sale does not (read only).
So does a cut between the coordinator and that account's shard while the door reaches both. Hiding the sale then would abort an honest refund.

**Test.** `TestABlindLookUpWaitsOnlyForTheShardOfItsOwnAccount` and `TestAnotherMembersSaleIsLookedUpBlindUnlessTheRefundsAccountIsTheCallers`.
