# A suspended till could abort ids of its member's that had not arrived

**Kind:** security. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L19. A suspended till cancelled one unused id of its member's, and proposed another. The member's own payments with those ids then failed. After a restore, that went for lost payments, whose ids the till may well know.

**Cause.** Cancelling an unknown id records it as aborted, and so did a suspended terminal's proposal. An id belongs to the member, and nothing says which terminal made it.

**Fix.** A suspended terminal's proposal or cancel of an absent id is refused as `suspended`, and nothing is recorded. It still learns the outcome of one that has arrived.

**Test.** `TestASuspendedTillCannotKillIDsThatAreYetToArrive`, `TestASuspendedTillCannotKillItsMembersLostPayments` and the story `stolen-till`, in `internal/shard`.

**Tried and dropped.** Refusing only ids in a restore's gap. That left those that a member makes from its order numbers.

**Cost.** A rule of version 1 changed. Such a proposal is now refused, where it used to abort. To make sure of an id that never arrived, a suspended till needs another of its member's terminals.
