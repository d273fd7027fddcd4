# A restored cluster's waiting server shut out the operators who came to help it

**Kind:** hang. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Long after a restore, a server on an empty folder showed as down to an operator who was enrolled before it. After a power cut just after the activation all did, and `vouch` failed.

**Cause.** A door [keeps earlier credentials out](revoked-keys-return-after-restore.md) until its own rows say otherwise. An empty disk has none, and the activation's rows waited up to 30 s for a flush.

**Fix.** Those rows are flushed at once. An operator who is kept out may still ask a server how it is, and gets that without the slow payments.

**Test.** `TestAnEarlierOperatorCanHelpARestoredServerThatWaits`.

**Cost.** An operator who may have been revoked sees a server's state until the activation. If the power fails during that one flush, only the new folder's operators can vouch.
