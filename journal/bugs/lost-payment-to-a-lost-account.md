# The steps of a restore left out the accounts that had been opened since the backup

**Kind:** wrong document. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** An account was opened and paid after the backup. After a restore by the steps, the same id aborted as `unknown_account`, and stayed so once the account was opened.

**Cause.** Step 5 listed freezes and confinements, and not accounts or floors. The answer itself was right.

**Fix.** The step opens them again before members are let near the doors, and members are told which of their own settings to repeat.

**Test.** None: only the page changed. With the account opened first, the tester's script commits the payment.

**Cost.** None.
