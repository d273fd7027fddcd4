# A cluster on old disks forgot payments that it had shipped

**Kind:** lost data. **State:** partly fixed. **Found by:** a tester of the backups.

**How it showed.** All six machines booted from earlier snapshots. The cluster served without 20 payments, and gave a fencing token twice. Ten seconds later each leader covered the proof with a new backup.

**Cause.** A survey asked only whether the place had at least what the shard had shipped.

**Fix.** Each leader first finds the end of the place's logs in its own log, by its count and its date, and writes nothing there until it has. If its log is shorter, or has another entry there, it has Raft confirm that it still leads, since a successor may have shipped those. It then logs `Forgotten`, as it does on a link's proof, and refuses what is queued.
For three seconds after a replica first sees a leader, it logs nothing until the place has answered or failed. So no call is served in the meantime.

**Test.** `TestAShardThatItsShippedLogShowsToBeOldAnswersNoMember` and `TestWhatASuccessorHasShippedIsNotALoss`.

**What is left.** If the place is away at the start, the shard serves until it is back, and stops then. Nothing shows the loss if there is no place, if the entries were never shipped, or if the place stays away until the replicas have dropped that part of their logs.

**Tried and dropped.** On paper: waiting for the place for as long as it takes. After any blackout, a store in another region could then stop all payments. Nothing else can help: with the place away, old disks give every server exactly the inputs of a blackout at the time of their copying.

**Cost.** One listing for each leader. If the place hangs, a shard whose servers have all restarted serves up to three seconds later. A leader cannot read an encrypted log, so it stops even if the lost entries held nothing but the time. A cluster whose servers are all formatted again stops too, unless it is given a new id or place.
