# A mirror left the real cluster for a practice

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A practice shipped to the real cluster's place. The mirror copied only that, and reported no problem.

**Cause.** It chose the highest generation at each survey.

**Fix.** It begins with the last cluster that it has mirrored, or else the first, and passes on only from one that is marked. Otherwise it reports a problem.

**Test.** `TestAMirrorKeepsToAClusterThatIsNotMarked`.

**Cost.** A new mirror needs `--cluster-id` if an earlier release left a lost cluster in the place with no mark.
