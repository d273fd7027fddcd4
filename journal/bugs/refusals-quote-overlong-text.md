# Refusals and a log line quoted overlong text

**Kind:** security (memory and disk). **State:** fixed. **Found by:** a reader of the code.

**How it showed.** `CheckSegment` echoed a place's name of any length, and `EndLease` logged such a lock's name.

**Cause.** Both quoted the text before anything had checked it.

**Fix.** Every problem that leaves a door keeps only the first and last KiB of its message. The log line keeps 200 characters.

**Test.** `TestARefusalQuotesOnlyTheEndsOfOverlongText`. The log line has no test.

**Cost.** None.
