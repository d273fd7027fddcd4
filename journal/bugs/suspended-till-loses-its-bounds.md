# A suspended till lost its accounts, and could use them all once it was resumed

**Kind:** security (minor). **State:** fixed, and never released. **Found by:** a tester of [the fix for emptied lists](emptied-accounts-lift-a-confinement.md), which had left it.

**How it showed.** With Go's `Confine` alone, a till was suspended, lost its last account, and was resumed. It paid from an account that it never had.

**Cause.** A request that suspends was let through whatever it dropped, since a suspension must not be refused. The resumption then had no list to lose.

**Fix.** Without `lift`, a suspension that would drop the accounts or a limit leaves them all as they were. So a resumption that leaves them out is refused.

**Cost.** Such a request does not take the last account away, as its answer shows. Give `receive_only` for that.

**Test.** `TestASuspensionKeepsTheBoundsThatItLeavesOut`.
