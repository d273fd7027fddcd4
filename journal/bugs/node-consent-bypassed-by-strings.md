# Node's `checkConsent` checked other terms than were sent

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A customer gave the shop's savings as its account and `{"member": "0"}` as its signer. The check passed, and the shop paid itself.

**Cause.** The check compared the caller's raw values, while protobuf's writer turns strings into numbers.

**Fix.** `checkConsent` encodes the terms, decodes them, and checks the result. Terms that cannot be encoded are refused as `malformed`.

**Test.** "checkConsent sees the terms as a server will", in `sdk/node/test/offline.test.ts`.

**Cost.** One encoding and decoding for each check.
