# `up` could not start a cluster whose first operator was revoked

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [revoked-served-until-activation](revoked-served-until-activation.md).

**How it showed.** After `revoke 0.1`, `tollgate up` waited for two minutes, blamed a server, and stopped them all. Nor could it restore that cluster.

**Cause.** It always watched its servers, and activated them, as operator 1.

**Fix.** If the lists on its machine have that operator as revoked, it uses a number that nobody has. It enrols that one if it must activate.

**Test.** `TestALocalClusterIsRestoredAlthoughItsFirstOperatorIsRevoked`.

**Tried and dropped.** Nothing.

**Cost.** None.
