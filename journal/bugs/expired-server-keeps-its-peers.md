# A server whose certificate had expired kept its connections, and went on voting

**Kind:** security. **State:** fixed. **Found by:** a tester of the certificates.

**How it showed.** 40 s after its certificate ended, it was still sent every entry, and its acknowledgement committed a payment.

**Cause.** Only doors compared an open connection with its certificate's end.

**Fix.** Each end closes a connection by the end of the certificate that the other showed. It picks a random moment in the last hour, so servers that were renewed lose one path at a time, and relays cover that.

**Test.** `TestAConnectionEndsWithItsCertificate`.

**Cost.** A cluster whose certificates have all expired now stops replicating until they are renewed.
