# The Go client sent a yes without consent if the payment had aborted

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester's lead.

**How it showed.** `Vote` and `Sign` read a payment, found it aborted, and sent a yes to a debit that no consent named. The vote is repeated through an outage, and a restore from a backup in which the payment was open would have counted it.

**Cause.** A yes to a decided payment was taken to give nothing. Nor was the vote's digest compared with that of the terms which had been held to the consent.

**Fix.** If the consent does not cover a decided payment, the call returns the outcome and sends no vote. A yes for another digest is refused as `wrong_digest` before it is sent. Node has no vote by hand.

**Test.** `TestNoYesWithoutConsentIsSentForAPaymentThatIsDecided` and `TestNoYesIsSentForOtherTermsThanWereHeldToTheConsent` in `client`.

**Cost.** None.
