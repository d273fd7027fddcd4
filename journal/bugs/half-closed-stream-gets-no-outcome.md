# A stream that closed its sending side never got its outcome

**Kind:** other promise. **State:** fixed. **Found by:** a reader of the code.

**How it showed.** A terminal sent a `Pay` with `wait`, and closed its sending side. It was told "pending" with `more`, and then the stream ended, over gRPC and over frames.

**Cause.** The door waited for first responses before it ended a stream, and did not count the second ones that it had promised.

**Fix.** It counts both. Over frames it cannot tell a half close from a whole one, so it sends empty batches meanwhile, up to a second apart. A write to a terminal that has gone fails, and frees the file.

**Test.** `TestAHalfClosedStreamGetsTheOutcomeThatItWasPromised`. `TestATerminalThatHasGoneKeepsNoFileForItsOutcome` guards the other case.

**Cost.** A terminal that hangs up while it is owed something costs about two more writes. A half-closed stream may end a second after its last response.
