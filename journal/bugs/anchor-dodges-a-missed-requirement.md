# A member dodged a requirement by anchoring on the one shard that had missed it

**Kind:** security hole. **State:** fixed. **Found by:** a tester of the controls, as a lead.

**How it showed.** A shard was down when a fee was required, so only the others took it. The member then anchored its payments on that shard, and paid no fee from any of its accounts.

**Cause.** Only the coordinator has the terms, and it judged them by its own copy. A participant named the members that it binds, but not what it requires of them.

**Fix.** From version 3 a participant's yes to a debit carries its requirements. The coordinator judges by those that are newer than its own.

**Test.** `TestARequirementThatTheCoordinatorMissedHoldsOnOtherShards`.

**Cost.** One byte in each yes between shards, and about ten for each fee of a bound member whose debit is on another shard than its anchor.
