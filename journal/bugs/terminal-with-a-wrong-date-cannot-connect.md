# A terminal whose date was two days slow could not connect

**Kind:** other. **State:** a limit, and not fixed. **Found by:** a tester of the clients.

**How it showed.** With its date 2 or 365 days slow, the Node client was refused as `not_permitted`, and told to get other credentials. The documents say that its clock may be a year wrong.

**Cause.** TLS checks a server's certificate by the terminal's date, and certificates began one day before they were issued.

**Fix.** They begin 367 days before, an authority's too. When a date is the cause, both clients say so.

**Test.** `TestATerminalWhoseDateIsAYearSlowConnects` and `TestADateThatIsPastTheServersCertificateIsNamedAsTheCause` in `client`.
`TestOnlyAServerInGoodStandingMakesAReceipt` took two days ago to be before a certificate's start. It now takes one second before that start.
`TestAServerIsTrustedFromAYearBeforeItsCertificateUntilItsEnd` pins both ends.

**Tried and dropped.** Only on paper: bearing a date that is past a certificate's expiry. A terminal cannot tell that from a certificate that has expired, and would let an old key pose as a server. api.md gives that limit.

**Why the rest cannot be fixed.** Take a certificate that ends on day E, and a terminal that has just started and shows day E + 30. Either its date is fast and the server is honest, or its date is right and a thief has the old key.
The terminal sees the same bytes in both cases, so a rule that connects in the first connects in the second. Nothing else that it has tells them apart:

- A time that the server sends, or signs, is the thief's to choose. A freshness proof from the authority would carry a date too, and could be replayed in the same way.
- Asking several servers does not help a terminal whose network the thief controls, since expired keys of all of them may be on one old backup or discarded disk.
- A time that the terminal has stored proves only that it is no earlier.
- Certificates that last a year longer give a stolen key that year, and move the same limit to their new end.

It would take a source of time that answers a challenge with a key that never expires. That is another service to trust, and its key could be stolen for good.

**Cost.** A server's key can date a receipt a year before it was certified, where it could a day. Certificates that exist already keep their dates, so a cluster that was made before this needs a rotation to gain by it.
