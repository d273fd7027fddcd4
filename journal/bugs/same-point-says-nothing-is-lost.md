# A second activation dropped all that the cluster had confirmed

**Kind:** lost data, and wrong answer. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** Machines booted from snapshots of step 2. `recover` activated them again, printed the first restore's report, and listed nothing.

**Cause.** An activation allowed servers that had gone back to the restored point.

**Fix.** It refuses them, and names the `recover` that keeps or lists their payments: [one life for each cluster](../one-life.md).

**Test.** `TestServersThatGoBackToTheirRestoredPointAreSentToRecover`.

**Cost.** Going back to the same point takes a new folder.
