# Whoever could write to the archive could forge an old outcome

**Kind:** security. **State:** fixed. Lead L17. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** A copy was replaced by a segment with other rows, which claimed the right hash and had right checksums. A committed payment then read as expired.

**Cause.** The chain's hash covers a whole segment, and a read takes a few blocks. So it trusted the hash in the file's trailer.

**Fix.** The entry that logs a copy has a digest of each stretch of it: 128 bits of SHA-256 for every 128th, or for every 16 KB at least and 1 MB at most. Every partial read takes whole stretches, and checks them.

**Test.** `TestAForgedCopyIsNotBelieved` and `TestAReadOfACopyGivesTheBytesThatWereArchivedOrNone`.

**Tried and dropped.** A tree of hashes in the object was considered. It would read less, but needs more requests and a new format for every tool that reads the archive.

**Cost.** Up to 2 KB of live state for each copy, for ever, and more for a segment above 128 MB. A read of a full-size segment moves up to 1 MB for each block that it needs, and hashes it. That was not timed.
