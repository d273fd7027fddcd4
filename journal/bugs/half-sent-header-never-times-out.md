# A connection that sent part of a frame's header was never closed

**Kind:** other promise. **State:** fixed. **Found by:** a reader of the code.

**How it showed.** A stream that had sent two of a header's four bytes counted as idle.

**Cause.** The door timed a frame only once it had set memory aside for it.

**Fix.** It also times a header that has begun.

**Test.** `TestAHalfSentMessageLosesItsConnectionAndAnIdleStreamDoesNot`.

**Cost.** None.
