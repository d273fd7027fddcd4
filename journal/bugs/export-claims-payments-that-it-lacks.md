# An export claimed a time through which it lacked a voided hold

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes to exports.

**How it showed.** A hold was voided while the shard that it credited was down for over an id window. The export called payments complete through a later time, and lacked the hold.

**Cause.** [The new claim](export-lacks-old-postings.md) excepted payments that *ended* late. A segment has those that had *settled*, which waits for every shard. The printed line had no exception at all.

**Fix.** The claim says what a segment has. A time with no exception would need the oldest id that was open at the sealing, which segments do not record.

**Test.** None, since only the claim's words changed.

**Cost.** None.
