# A suspended member's terminals could abort its lost payments for good

**Kind:** security. **State:** fixed. **Found by:** a tester's lead.

**How it showed.** After a restore, an operator repeated a member's suspension. One of its tills cancelled a lost payment, and proposed another again. Both aborted, and could not be paid once the member was resumed.

**Cause.** The fix of [suspended-till-kills-ids](suspended-till-kills-ids.md) looked only at a terminal's own suspension.

**Fix.** While a member is suspended, a proposal or cancel of an absent id from a restore's gap is refused as `suspended`, and nothing is recorded.

**Test.** `TestASuspendedMembersTerminalsCannotKillItsLostPayments` in `internal/shard`.

**Tried and dropped.** On paper, refusing every absent id. Such a member has no other terminal, so it could never make sure of a payment whose outcome is unknown, and the API promises that it can cancel. Any other id that aborts was never told "committed", and the member pays with a new one.

**Cost.** A rule of version 1 changed. A member that stays suspended until the gap is closed has those ids answered `lost`.
