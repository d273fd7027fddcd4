# Editing a moved replica's `data:` marked its live folder as an old copy

**Kind:** a risk of lost data. **State:** fixed. **Found by:** a reader of the code.

**How it showed.** Only by reading, and then in a unit test. The edit waits for a restart, so the replica runs on in its folder. The next change of layout marked that folder `MOVED`. A salvage leaves such a folder out if it cannot be opened, and a replica may be offered it as a leftover.

**Cause.** `markLeftovers` went by the folder that the file names.

**Fix.** It never marks a folder that a running replica uses.

**Test.** `TestAFolderThatIsInUseIsNeverMarkedAsMoved`.

**Cost.** None.
