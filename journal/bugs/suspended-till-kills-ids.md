# A suspended till can abort ids of its member's that have not arrived

**Kind:** security. **State:** partly fixed.

**How it showed.** Lead L19. A suspended till cancelled one unused id of its member's, and proposed another. The member's own payments with those ids then failed. After a restore, that goes for lost payments, whose ids the till may well know.

**Cause.** Cancelling an unknown id records it as aborted, and so does a suspended terminal's proposal. An id belongs to the member, and nothing says which terminal made it.

**Fix.** A suspended terminal's proposal or cancel of an absent id in a restore's gap is refused, and nothing is recorded. Other ids are still open to it, if it can guess their keys, which the clients make at random unless they are given one. Closing that needs every proposal of a suspended terminal to be refused, where the API says that it aborts. Revoking the till does stop it.

**Test.** `TestASuspendedTillCannotKillItsMembersLostPayments` in `internal/shard`. `TestASuspendedTillCannotKillIDsThatAreYetToArrive` is expected to fail.

**Cost.** A rule of version 1 changed.
