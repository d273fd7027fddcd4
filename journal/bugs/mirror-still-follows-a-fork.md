# A mirror still followed some forks in silence

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fixes, on real processes.

**How it showed.** Servers of the second release forked at a quiet time. In 3 runs of 11 the mirror went on, and removed five confirmed payments that the first place still had.

**Cause.** It sees a fork only by a log that straddles its own end. If one of the second history's logs ends at that very count, it copies none, and takes the next backup as after a gap.

**Fix.** Before it jumps to a backup, and whenever it stands still, it looks at the first log after its end. If that is of another history, it copies it, and exits.
That log may have expired. So it also trims only along unbroken logs, and keeps whatever precedes a gap.

**Test.** `TestAMirrorStopsAtAForkThatNoLogStraddles` and `TestAMirrorKeepsWhatComesBeforeAGap`.

**Cost.** One copy of the live state for each gap.
