# When a lost region returned, its servers served beside the cluster that took over

**Kind:** wrong answer, and lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The place came back after the last activation, and never got its mark.

**Cause.** The mark lay in the operator's folder, and only step 1 and an activation delivered it.

**Fix.** The new bundles have it too, and their servers try every second. So does each run of `recover`.

**Test.** `TestTheNewServersMarkAPlaceThatComesBack`.

**Cost.** Each new server asks a lost place once a second, for as long as its bundle has `marks.json`.
