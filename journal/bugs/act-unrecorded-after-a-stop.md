# A drain, hand-over or vouch was missing from the record if its server stopped first

**Kind:** broken promise. **State:** partly fixed: all but a disk that is lost too, or full. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L39. With no shard led, an operator drained a server, which was then restarted. `tollgate acts` never showed the drain.

**Cause.** An act that no shard had taken yet was only in the process's memory.

**Fix.** The server writes it to `unrecorded/` in its data folder before carrying it out, removes it when it is refused or recorded, and offers what it finds there when it starts.

**Test.** `TestAnActIsRecordedThoughItsServerStopsFirst`. `TestAnActIsRecordedThoughItsServerLosesItsDiskFirst` is expected to fail.

**Tried and dropped.** On paper: refusing an act until a shard has recorded it. A vouch is needed just when no shard may have a leader.

**Cost.** Three syncs for each such act. A crash in the moment between the writing and the act records one that was not done. A crash just after the recording can record it again on another shard.
If the file cannot be written, the act goes ahead, since a full disk must not prevent a drain.
