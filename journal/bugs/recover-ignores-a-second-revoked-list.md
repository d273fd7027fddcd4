# recover ignored --revoked once the terminals were in

**Kind:** security. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** Step 4 was run again with a fuller list. It said "Done", and a terminal on that list paid.

**Cause.** The list was read only while the terminals were kept out.

**Fix.** Any list is added before the first activation, and is sent to the shards at step 4, whatever the stage.

**Test.** `TestRecoverTakesAListOfTheRevokedAfterTheTerminalsAreIn`.

**Cost.** None.
