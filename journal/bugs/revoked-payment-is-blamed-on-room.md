# An abort for a revocation was explained as a lack of room

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A customer was advised to pay a stolen till's bill again later.

**Cause.** The words for `overloaded` were the default for any other reason.

**Fix.** `revoked` has its own, and the default claims nothing.

**Test.** `TestAnAbortForARevocationIsExplainedAsOne` in `cmd/tollgate`.

**Cost.** None.
