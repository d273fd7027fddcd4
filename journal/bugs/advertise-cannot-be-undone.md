# `advertise` could not be undone, though its help showed how

**Kind:** other promise (P445). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `tollgate advertise --at '' --proxies ''` was refused: `--at is empty`.

**Cause.** Every flag for text refuses an empty value, unless it is listed as an exception.

**Fix.** The three flags of `advertise` are listed. No other command has them.

**Test.** `TestEmptyFlagsUndoWhatWasAdvertised`.

**Cost.** None.
