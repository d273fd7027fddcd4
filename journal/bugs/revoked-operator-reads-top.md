# A server that missed an operator's revocation told it of members and payments

Lead L20.

**Kind:** security. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** By reading, and then in the test: `Top` and `Describe` answered whatever the other replicas knew. `Top` names members and terminals, and the ids of slow payments name accounts.

**Cause.** Both were checked only against the server's own replica.

**Fix.** `Top` confirms the operator with the cluster, as a cut does. `Describe` must always answer, so it leaves out the slow payments unless the operator is confirmed within 200 ms.
A tester of this fix found that it still named the terminals that are behind in a rotation, so those are left out too.

**Test.** `TestAnUnconfirmedOperatorLearnsOfNoMemberOrPayment` and `TestAnUnconfirmedOperatorIsNotToldWhoIsBehindInARotation`.

**Cost.** A server that reaches no shard's majority refuses `Top`, and takes 200 ms longer to describe itself. Each such call asks every server.
