# The error of `lock --json` was joined to its job's last line

**Kind:** other promise (P373). **State:** fixed. **Found by:** a tester of the fixes.

**How it showed.** A job was killed in the middle of a line, and the last line was then not JSON.

**Cause.** The two share their output, and `tollgate` cannot see what the job has written.

**Fix.** A line break comes before the error, if the job had started.

**Test.** `TestALocksErrorBeginsALine` in `cmd/tollgate`.

**Cost.** That error may follow an empty line.
