# A takeover went through while logs still came to its mirror

**Kind:** wrong answer, and lost data. **State:** fixed. **Found by:** a tester of the fixes, on real processes.

**How it showed.** The operator reached only the mirror. One account then paid its balance in each cluster.

**Cause.** With `--replaces` only the first place was watched, though one that cannot be read shows nothing.

**Fix.** Every restore but a rehearsal watches the place that it reads.

**Test.** `TestAPracticeDoesNotEndTheMirrorOfARunningCluster`.

**Cost.** A takeover takes 2 s more, and a mirror that is still catching up must be stopped first.
