# One flipped bit in one place of the archive made backups fail

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A dropped segment had a bad bit in one place of two. Every backup failed. `audit --full` said that all the replicas differed, and run again it said that all was well.

**Cause.** A replica chose a copy by its trailer, and gave a backup its bytes unchecked. An audit read one copy, and blamed the replica for it.

**Fix.** `ReadSegment` and `CheckSegment` can name a place, and their answers list the places. A backup tries each replica and each place. A full audit checks each replica's own file and each place's copy,
and lists a bad one as the archive's, with exit code 4. Either sets the replica to [mend it](drop-last-sound-copy.md).

**Test.** `TestABackupGetsPastOneDecayedPlace`.

**Cost.** Four new fields in the operators' API, and `archive` in the audit's JSON. A full audit reads each place once, where every replica used to read one.
