# Nothing removes a draft that a crash has left in the archive

**Kind:** suspected leak. **State:** refuted. **Found by:** a tester of the fix for [export-refused-during-an-upload](export-refused-during-an-upload.md), by reading.

**What was suspected.** A leader that dies during an upload to a folder leaves a file that ends in `.draft`, for ever.

**Why it is no bug.** It does, as [the page](../../docs/history.md#the-archive) says: nothing in the archive is ever deleted, not even what a failed upload left. A server cannot tell a dead draft from one that another is writing.
It takes the room of one segment at most. Each upload has a fresh name, so it stops no other, and no reader takes it for a segment.

**Test.** `TestADraftThatACrashHasLeftHindersNoUploadOrExport`.
