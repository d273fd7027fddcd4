# Replicas deleted the last sound copies of a segment

**Kind:** lost data. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A bit flipped in the archive's only copy, or one of two places was emptied, while the replicas still had their files. When `keep_for` ended they all deleted them, and nothing reported a problem.

**Cause.** Before a drop, a replica opened the trailer of one copy. The only full read might be 30 days old, and nothing could replace a copy once it was logged.

**Fix.** Each replica reads and hashes the copies just before it drops, and needs sound ones in two places, or in one that is replicated. It replaces a bad or missing copy from its own file or from another place.
Another replica must open the new object, and the leader then logs it as a later edition of the segment's `Archival`. The same check follows any failed read, and a scrub makes it on one segment a minute.
A bad copy is a health problem until it is replaced.

**Test.** `TestCopiesThatHaveDecayedAreReplacedBeforeADrop`, `TestTheScrubMendsOnePlaceFromTheOther` and `TestEditionsOfASegmentsCopiesCountInOrder`.
`TestAReplicaThatCannotReachTheArchiveDropsNothing` used to require a drop with one of two unreplicated places down, which is this bug. It now forbids that, and requires the drop once both are up.

**Tried and dropped.** Having only the leader check and mend was considered. It may lack the file, and its word would be old by the time that a follower dropped.

**Cost.** Each replica reads each copy once more, and the scrub reads up to a segment a minute from each place. While one of two places is down, nothing is dropped, even from a disk that is nearly full.
`Archival` has a new field, and replicas have three new messages.
