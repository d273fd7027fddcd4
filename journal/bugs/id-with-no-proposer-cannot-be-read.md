# An id with no proposer could be stored, and not read back

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** The API takes such an id for the caller's. The Go client wrote it as `0.0:…`, which `ParsePaymentID` refused.

**Cause.** It asked for a terminal's number.

**Fix.** It takes `0.0`, except in the zero id.

**Test.** `TestAnIDWithNoProposerCanBeReadBack` in `client`.

**Cost.** None.
