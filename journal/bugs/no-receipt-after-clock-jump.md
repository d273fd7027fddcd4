# A payment decided while clocks were far ahead had no receipt

**Kind:** broken promise. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Two of three clocks were 366 days ahead for a second, and a payment committed. Every server refused its receipt from then on.

**Cause.** The decision keeps its date for ever, and signer and checkers require that to be before the end of the certificate.

**Fix.** If the door cannot sign and the decision's date is yet to come, the receipt dates it at the signing. The payment was certainly decided by then.

**Test.** `TestADecisionThatIsDatedBeyondTheCertificateIsDatedAtTheSigning`.

**Tried and dropped.** On paper: redating every decision that is later than the signing. A door whose own clock was behind would then sign false dates.

**Cost.** Such a receipt's date differs from the one that `Status` gives.
