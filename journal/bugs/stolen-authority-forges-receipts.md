# A stolen authority went on making receipts after it was retired

**Kind:** security, wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** With a copy of a retired authority's key, a thief certified "server 99" and signed a payment that never was. The newest `ca.pem` accepted it.

**Cause.** The checkers trusted whatever a retired authority had signed, or ever would.

**Fix.** The folder notes the fingerprint of each server's certificate before handing it out. Retiring an authority, or replacing it in a restore, lists those in `ca.pem`,
and both clients accept no other under a retired authority. It is the certificate's and not the key's, so that a key which is found cannot be certified again with new dates.
A thief who also has the servers' own keys is stopped only by revoking those servers.

**Test.** `TestARetiredAuthorityVouchesOnlyForTheServersThatItHadCertified`, `TestARetiredAuthoritysKeyMakesNoNewReceipts`, and Node's test of a rotation.

**Tried and dropped.** Nothing was built, but refusing retired authorities would void genuine receipts, and a thief chooses the dates.

**Cost.** `ca.pem` grows by a line of 83 bytes for each certificate of a server under a retired authority, and other checkers need a new rule.
Certificates that were issued before this fix, or from another copy of the folder, are not listed, so their receipts must be asked for again.
