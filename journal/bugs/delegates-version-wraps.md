# The version of an account's delegates wrapped round to zero

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L16, from reading. After 2^32 changes, repeating the account's opening was refused as a conflict.

**Cause.** Version 0 means that the delegates are still those of the opening. At the wrap the ledger took the present ones for those, and the next change overwrote the row that kept the real ones.

**Fix.** The version wraps round to 1.

**Test.** `TestAnOpeningCanBeRepeatedAfterTheDelegatesVersionHasWrapped` in `internal/shard/ledger`.

**Tried and dropped.** Refusing the last change would let a thief fix an account's delegates for ever.

**Cost.** None.
