# A recovery left no mark in the place that it had just read

**Kind:** wrong answer, and lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The operator had the share at another path than the servers, and gave that with `--from`. The old servers came back, and served.

**Cause.** Only the address in the old cluster file was watched and marked.

**Fix.** Any other place that a restore reads is watched and marked too, unless it is a mirror. Its register is still not taken for whole, since it may be a copy.

**Test.** `TestTheMarkGoesToAnotherAddressOfThePlaceAndIsRemembered`.

**Cost.** Such a restore takes 2 s more.
