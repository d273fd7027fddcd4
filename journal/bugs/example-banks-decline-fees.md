# The example banks declined every payment with a fee

**Kind:** other promise. **State:** fixed. **Found by:** a tester, which was a model.

**Cause.** Both allowed only two legs, since a third could be a thief's.

**Fix.** They allow one debit, a credit to the payee, and fees to the accounts that the bank has listed, each up to its bound. They log why they decline any other credit.

**Test.** `TestABanksGatewayAllowsTheNetworksFeeAndNoMore`, in Java and in Python.
