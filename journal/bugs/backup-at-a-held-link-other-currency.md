# A backup passed although a lost account was open again in another currency

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fix for [backup-at-a-held-link-replaces-the-sound-one](backup-at-a-held-link-replaces-the-sound-one.md).

**How it showed.** An accepted loss forgot an account in EUR, and its number was opened again in USD. A credit to it waited for good. A backup succeeded, in place of the one that had the account, and a cluster restored from it waited in the same way. A backup also succeeded while the payment was still waiting for its vote.

**Cause.** A backup kept only the numbers of accounts, and looked only at credits that had been sent.

**Fix.** It keeps their currencies too, and asks of every open payment that has not aborted which accounts it counts on. A committed payment is open until its credits have arrived, so that covers those that were sent. A sound cut always has these accounts, since the answer to a look-up carries its sender's cut.

**Test.** `TestAuditsAndBackupsSeeALostAccountThatAPaymentCountsOn`.

**Tried and dropped.** Nothing.

**Cost.** A backup keeps 16 bytes for each account, where it kept 8, and decodes each open payment. The time was not measured.
