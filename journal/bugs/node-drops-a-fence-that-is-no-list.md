# The Node client dropped a list that was no array

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** From plain JavaScript, `fences: lease.fence` paid with no fence, and committed under a released lease. A `Set` of voters committed with no vote, and `confine` with one account and no brackets lifted the confinement.

**Cause.** The protobuf library takes anything but an array for an empty list. It also takes an empty string for 0, and any other for true.

**Fix.** Each request, and the terms given to `checkConsent`, is held to its schema first, and refused as `MALFORMED` if a value has the wrong type.

**Test.** "a value that protobuf would take for another is refused" in `sdk/node/test/offline.test.ts`.

**Tried and dropped.** A stricter first version refused a number for a string, and bytes from another realm, which were sent rightly. It let a promise pass for an empty message. A tester found all three.

**Cost.** Bytes must be a `Uint8Array` and not an array, and a flag a boolean. The time that the check takes was not measured.
