# After `up --restore` had failed once, no `up` could start that cluster

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** The operator forgot `--key`. The same command with the key was then refused, a restart ran servers that had never been filled, and the old folder was already marked as replaced.

**Cause.** `up` took the cluster file for proof that the servers had been formatted and activated, which happens later.

**Fix.** The folder has a file, FIRST-RUN, from before it is made until the cluster is up. While it is there, `up` fills the servers that have no label yet, and activates. An empty data folder alone is never formatted, since it may be a lost disk.

**Test.** `TestUpCanBeRunAgainAfterItsRestoreFailed`.

**Cost.** None.
