# A mirror still follows some forks in silence

**Kind:** lost data. **State:** open. **Found by:** a tester of the fixes, on real processes.

**How it showed.** Servers of the second release forked at a quiet time. In 3 runs of 11 the mirror went on, and removed five confirmed payments that the first place still had.

**Cause.** It sees a fork only by a log that straddles its own end. If one of the second history's logs ends at that very count, it copies none, and takes the next backup as after a gap.

**Fix.** None yet. Before it jumps to a backup, it should look in the first place for a later log that starts at or below its end.

**Test.** `TestAMirrorStopsAtAForkThatNoLogStraddles`, which is expected to fail.
