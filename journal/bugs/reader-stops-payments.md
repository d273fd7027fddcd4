# An operator who may only read could stop all payments

**Kind:** hang, security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** With 512 `ListAccounts` calls under way, 0 of 5 payments committed, and a member lost the lease that it was renewing. Lead L24 adds that `Survey` cost 1, and took 42 ms with 99,000 contended locks.

**Cause.** Every call of an operator's went first, until the entry was full, and passed the bound on the way from a door to a leader too.

**Fix.** Each operator's reads take turns with the members, at the door and at the leader. All operators' reads share a fixed rate, which no budget changes: otherwise a choked budget could not be read, to be raised. Their changes still go first, but leave members half of each entry. `Survey` is charged for the leases that it looks through, and `ListActs` for its page. L24's other half, answers that are read slowly, is the door's to bound.

**Test.** `TestOperatorsLeaveRoomForMembersAndEachOther` and `TestASurveyIsChargedForTheLeases` in `internal/node/leader`, and `TestAReadOnlyOperatorCannotStopPayments` in `internal/lab/attack`.

**Tried and dropped.** Serving the reads as member 0's other work: one reader would then hold up another operator's read before a freeze, and the total budget would apply.

**Cost.** Operators together get about 390 pages of accounts a second from a shard, and a read that has waited 0.7 s is refused as `overloaded`, to be repeated.
