# recover --admit took a generation that the folder's backup lacked

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The folder was backed up at step 3, as the guide says. A later recovery from that copy issued a token a second time.

**Cause.** Letting the terminals in is an activation, and each took a generation.

**Fix.** It stays in the present generation, unless some shard has been restored again.

**Test.** `TestRecoverTakesAListOfTheRevokedAfterTheTerminalsAreIn` and `TestRecoverSaysWhatIsNextUntilAllIsDone`.

**Cost.** None.
