# Ending a reservation aborts all its draws in one entry, and stops the shard for seconds

**Kind:** hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P105, P117, P16.
**Takes:** plain use: reservations with many undecided draws, each member within its share of `open_payments`. Then the reservations are voided. A hostile member can repeat it.

**How it showed.** Expected: other members go on, as when the same 603,000 payments time out together (a wait of 0.14 s).
Got: every replica stands still, and a bystander's payments and timeouts are 2.1 to 4.5 s late. One member alone, with 300,000 draws, stopped it twice for 1.9 s.

**Cause.** `decide` (internal/shard/commit/decide.go:28) calls `abortDraws` (raises.go:61), which sorts and aborts every draw at once. The `Cancel` costs 1, and a reservation that times out counts as one of the 1,024 in a slice. It is new in version 3. journal/bugs/closing-stalls-other-shards.md was the same mistake.

**A fix to try:** abort them in slices, or bound a hold's undecided draws, as `maxTies` does for leases.

**Test.** [Its script](../../internal/lab/bugs/testdata/ending-a-reservation-stalls-its-shard/run) is expected to fail. Its finder saw it in 3 of 3. The control passed 2 of 2.
