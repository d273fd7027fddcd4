# A drain, hand-over or vouch was missing from the record if its server stopped first

**Kind:** broken promise. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L39. With no shard led, an operator drained a server, which was then restarted. `tollgate acts` never showed the drain.

**Cause.** An act that no shard had taken yet was only in the process's memory. A first fix wrote it to the server's own disk, which is the one most likely to be full, or replaced next.

**Fix.** Before it acts, the server has another on a different machine sync the act in `unrecorded/`, and then writes it there itself. It tells that second server whether the act was done. Both offer it to the shards, also after a restart.
A second that hears nothing takes the act for done. An act already needed answers from most replicas of some shard, so a second is up whenever one is allowed.

**Test.** `TestAnActIsRecordedThoughItsServerStopsFirst`, `TestAnActIsRecordedThoughItsServerLosesItsDiskFirst` and `TestAnActNeedsRoomOnAnotherDiskButNotOnItsOwn`.

**Tried and dropped.** On paper: refusing an act until a shard has recorded it. A vouch is needed just when no shard may have a leader.
Also on paper, sending the act in packets. The second would need a table of open acts with timers, where one connection holds that state by itself.

**Cost.** A handshake and three more syncs for each such act. A crash between the writing and the act records one that was not done. Two shards may each record it, which `tollgate acts` shows as one.
If every other machine's disk is full, the act is refused.
