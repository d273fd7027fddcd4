# While a shard is down, a refund tells a stranger that a sale has committed

**Kind:** security (minor). **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P135, P100.
**Takes:** an ordinary fault: a sale commits while one of its shards is down or slow. The stranger has or guesses its id, and one of its accounts.

**How it showed.** Expected: the same answer for a refund of that sale and of an absent id, since the shop has signed neither.
Got: `pending` for the absent one. For the real one, `unavailable`: "payment … waits for shards [1] to answer". So the stranger learns that it exists, has committed, and has that account and shard.

**Cause.** `beforeRefund` looks the sale up by way of an account to which the caller need have no right. It hands on every problem but `not_found` and `lost` (internal/node/router/refunds.go:29), and internal/node/leader/payments.go:155 gives this one only for a real sale.

**A fix to try:** answer that look-up at once, as for a sale that has not committed, unless the caller is a party or may use the account.
**Same mistake:** "still being added up", in recounts.go (read only).

**Test.** [Its script](../../internal/lab/bugs/testdata/refund-tells-a-stranger-of-a-sale/run) is expected to fail. Its finder saw it in 4 of 4. The control, a pause after the sale, passed 3 of 3.
