# A long or compressed gRPC message got a status with no Problem

**Kind:** other promise. **State:** fixed. **Found by:** a tester, which was a model.

**Cause.** gRPC's library ended the call itself, so a caller could not tell that it had had no effect.

**Fix.** The door reads each message's prefix itself. The status codes are those that gRPC gave, and now carry `too_large` or `malformed`.
The library asks for a compressor before it calls the door, so five usual names are registered with one that is never used. Any other name still gets gRPC's own refusal.

**Test.** `TestALongOrCompressedMessageGetsAProblem`.
