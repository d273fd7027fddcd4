# A proposer's yes took more than its --debit named

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `vote ID yes --debit 7:5.00:EUR` captured 50.00.

**Cause.** `Sign` skipped the consent for the terminal that wrote the terms.

**Fix.** A proposer need name nothing, but is refused if it names an account and the terms take more from that, or names only accounts that they do not debit.

**Test.** `TestASlipOnTheCommandLineMovesNoMoney` in `cmd/tollgate`.

**Cost.** None.
