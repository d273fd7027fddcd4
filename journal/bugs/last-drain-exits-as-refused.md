# A drain that had taken effect exited as if refused

**Kind:** wrong exit code (P119). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `drain` of a shard's last undrained replica exited with 1, and the server was drained.

**Cause.** The command waits for another replica to lead, and none was willing. It reported the end of that wait as a refusal.

**Fix.** It prints that the server is drained, says that it may still lead, and exits with 4.

**Test.** `TestADrainThatTookEffectIsNoRefusalThoughNobodyTakesOver`.

**Tried and dropped.** On paper: exiting with 0. A script would then stop a leader that nobody is ready to follow.

**Cost.** None.
