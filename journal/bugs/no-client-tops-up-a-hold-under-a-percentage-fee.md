# The changelog's step did not work under a percentage fee

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the core.

**How it showed.** After a capture, the second release's `Raise` was refused, and the new one aborted as `requirement_unmet`.

**Cause.** `Raise` has never worked a fee out. The second release passed here only by paying the whole fee again.

**Fix.** The changelog tells such members to call `Pay` with the fee on what they add.

**Test.** None: no program changed.

**Cost.** Those members must change their programs.
