# recover --disk --copy-history failed, and so did its repeat

**Kind:** a broken promise. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** It said that archived segments were missing, and then that its salvaged folder existed.

**Cause.** The salvage was not told of the flag. Its folder is named by its content, so a repeat could meet it.

**Fix.** The salvage copies every segment if asked, and a sound folder with the same content is used again.

**Test.** `TestRecoverFromDisksCopiesArchivedHistoryOnRequest`.

**Cost.** None.
