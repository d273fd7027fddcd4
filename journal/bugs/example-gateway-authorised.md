# The example gateway rolled back a sale that then committed

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A buyer ordered a seat as an authorisation. The gateway rolled the sale back once that was authorised, the buyer captured it, and the seat was sold again.

**Cause.** `finish` took whatever was not committed for aborted. And a consent's time to capture was checked only for the signer of the debit, so a further voter could be bound for 30 days unawares.

**Fix.** `finish` acts only on committed or aborted, and the gateway declines authorisations. Both clients hold further voters to the consent's time. The till, the Go example and the Node README tell the three states apart.

**Test.** `TestTheGatewayAgreesWithAnAuthorisationThatIsCaptured` in `examples`; `TestAFurtherVoterMustConsentToTheTimeOfAnAuthorisation` in `client`, and its twin in Node.

**Cost.** A further voter on an authorisation now needs a consent that names the time, as docs/api.md always said.
