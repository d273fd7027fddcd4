# A shard that knew it had lost data confirmed a revocation, which its true disks undid

**Kind:** security (P42, P77, P88, P103, P107). **State:** fixed. **Found by:** a tester of the fix for all-disks-old-serves-stale.

**How it showed.** All of a shard started on old disks, and said to bring the true ones back. Meanwhile it confirmed an operator's revocation, freeze and new account. On the true disks the revoked till paid, the frozen account was debited, and the new one did not exist.

**Cause.** Every operator's call was exempt from the refusal, though the shard's history might yet be given up.

**Fix.** It serves an operator only what looks into the loss or accepts it: acts on servers, surveys, the record of acts and cuts. All else is `unavailable`, with the outcome unknown, as for a member.

**Test.** `TestAShardThatKnowsItIsOldConfirmsNoOperatorsAct`.

**Cost.** An operator cannot read that shard's accounts, and a change that goes to every shard fails until the loss is mended or accepted, and must then be repeated.
