# A cluster on old disks forgot payments that it had shipped

**Kind:** lost data. **State:** partly fixed. **Found by:** a tester of the backups.

**How it showed.** All six machines booted from earlier snapshots. The cluster served without 20 payments, and gave a fencing token twice. Ten seconds later each leader covered the proof with a new backup.

**Cause.** A survey asked only whether the place had at least what the shard had shipped.

**Fix.** Each leader first finds the end of the place's logs in its own log, by its count and its date, and likewise any backup beyond them. It writes nothing there until it has. If its log is shorter, or has another entry there, it has Raft confirm that it still leads, since a successor may have shipped those. It then logs `Forgotten`, as it does on a link's proof, and refuses what is queued, even a read that was waiting out a stall.
For three seconds after a replica first sees a leader, it logs nothing until the place has answered or failed. So no call is served in the meantime.

**Test.** `TestAShardThatItsShippedLogShowsToBeOldAnswersNoMember`, `TestABackupShowsDisksToBeOldThoughNoShippedLogDoes`, `TestAReadThatWasQueuedInAStallIsRefusedOnceTheShardKnowsThatItWentBack` and `TestWhatASuccessorHasShippedIsNotALoss`.

**What is left.** If the place is away at the start, the shard serves until it is back, and stops then. Nothing shows the loss if there is no place, if the entries were never shipped, or if the place stays away until the replicas have dropped that part of their logs.

**Proof that it must serve.** Assume that (1) after a blackout, a cluster serves with no operator (P22); (2) no payment waits for the place (P121); and (3) a server knows only its disk, its clocks and its messages, and clients bring no proof of what they were told.
Copy every disk at one moment, confirm a payment, and later boot the copies while the place is away. Each server has exactly the inputs of a run in which the power failed at that moment. By (1) and (2) that run serves, so by (3) this one does.
This does not show that a loss must stay unnoticed once the replicas have dropped that part of their logs. No fix for that has been tried.

**Tried and dropped.** Waiting the three seconds after a failure of the place too. That worked, but only for so long, and broke (2) whenever the place was down. On paper: waiting for as long as it takes. After any blackout, a store in another region could then stop all payments.

**Cost.** Two listings for each leader. If the place hangs, a shard whose servers have all restarted serves up to three seconds later. A leader cannot read an encrypted log, so it stops even if the lost entries held nothing but the time. A cluster whose servers are all formatted again stops too, unless it is given a new id or place.
