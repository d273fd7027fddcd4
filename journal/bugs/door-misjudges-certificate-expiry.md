# A server that started with a wrong clock misjudged certificates' expiry

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A server started with its clock two hours out, which was then put right. It served a terminal whose certificate had expired, or cut off one whose had not, every 5 s.

**Cause.** The door turned each certificate's end into a time on its monotonic clock, by the date at which it had started.

**Fix.** A connection keeps the date, and each sweep compares that with the wall clock. The limit for a revoked caller stays monotonic.

**Test.** `TestACertificateExpiresByTheDateAsItIsNow`.

**Cost.** Eight bytes for each connection. A clock that jumps past the end of a certificate now closes its connections, as it already refused new ones.
