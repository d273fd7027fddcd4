# The key of a server that is only a door could create money and revoke operators

**Kind:** security. **State:** fixed. **Found by:** a reader of the code, with a door that left out its own checks.

**How it showed.** Such a door sent `OpenAccounts` and `Revoke` in a till's name. The replicas carried both out, and recorded no act.

**Cause.** Only the door checked a call. The other servers dropped those whose caller was an operator, and looked no further.

**Fix.** The mesh repeats `Call.Check` for every call from such a door, and drops what fails. A leader also drops a call from one that belongs to another shard.

**Test.** `TestADoorIsBelievedOnlyAboutItsTerminals`, which had taken a till's `Revoke` for a good call, and `TestADoorCannotChooseAPaymentsCoordinator`.

**Cost.** Each call from such a door is checked twice.
