# A cluster that was only cut off went on beside its successor

**Kind:** wrong answer, and lost data. **State:** partly fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The old doors were out of reach during `recover`. Afterwards one account paid its whole balance in each cluster.

**Cause.** `recover` asked only the doors, and nothing told the old servers of their successor.

**Fix.** `recover` refuses while logs keep arriving in the old place. A restore with `--replaces` then leaves a mark there, signed by the old folder, and each activation tries again if that failed. Servers look for it every second, and exit.

**What is left.** Old servers run on if they or the operator cannot reach that place, if there is none, if the old folder is lost, or if they are of an earlier release. A cluster that stopped whenever its place was away would turn every outage of a bucket into its own.

**Test.** `TestThePlaceShowsAnOldClusterRunningAndThenStopsIt`.

**Cost.** Each server lists one folder of the place every second. Step 1 takes 2 s more, and up to 30 s more if the place hangs.
