# `end-lease` exited with 0 when it had ended nothing

**Kind:** wrong answer, to an operator. **State:** fixed. **Found by:** a tester of the operator's tools, from reading.

**How it showed.** With a mistyped token or name, it printed that there was no such lease, and succeeded. A script then went on while the holder still had its lock.

**Cause.** The command took the answer for that of a repeat.

**Fix.** It exits with 1. Its output, and the call, are as they were.

**Test.** The transcript `leases.txt`.

**Cost.** It also fails for a lease that has ended by itself, or by an attempt whose answer was lost. A script that does not mind can read `ended` in `--json`.
