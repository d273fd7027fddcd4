# A full audit passed segments that had been deleted

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the disks and the archive.

**How it showed.** One server's segments were removed, and another's replaced by junk. `audit --full` said that no sealed row had changed.

**Cause.** It read through the cache of open files, which still had the unlinked ones.

**Fix.** An audit opens each file again by its name. A failure tells the mender, as any failed read does.

**Test.** `TestAnAuditDoesNotReadAFileThatHasBeenRemoved`.

**Cost.** None.
