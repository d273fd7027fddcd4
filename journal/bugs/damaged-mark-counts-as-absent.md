# A damaged mark of a restore counted as none

**Kind:** a failure taken for absence. **State:** fixed. **Found by:** a tester of the fixes to backups.

**How it showed.** Only by reading, and then in a unit test. Old servers, mirrors, the stream and `backup verify` all passed over it.

**Cause.** `ReplacedMarks` left out any object that failed its checksum.

**Fix.** It counts as an unsigned mark does. An old server reports a health problem, and `backup verify` fails.

**Test.** `TestADamagedMarkStillShowsThatAClusterWasReplaced`, and `TestADamagedMarkIsAHealthProblem`.

**Cost.** The server does not stop, since whoever can write to the place could then stop the cluster.
