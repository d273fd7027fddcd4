# A practice takeover ended the live mirror

**Kind:** other promise. **State:** fixed. **Found by:** a reading of the code.

**How it showed.** `init --restore MIRROR --generation` went through while the cluster ran, and its mirror could not be started again.

**Cause.** Only `--replaces` asked whether the old cluster had stopped.

**Fix.** It is refused while logs keep arriving in the mirror, with the advice to rehearse.

**Test.** `TestAPracticeDoesNotEndTheMirrorOfARunningCluster`.

**Cost.** A takeover by hand takes 2 s more.
