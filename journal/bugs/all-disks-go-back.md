# A cluster on old disks forgot payments that it had shipped

**Kind:** lost data. **State:** partly fixed. **Found by:** a tester of the backups.

**How it showed.** All six machines booted from earlier snapshots. The cluster served without 20 payments, and gave a fencing token twice. Ten seconds later each leader covered the proof with a new backup.

**Cause.** A survey asked only whether the place had at least what the shard had shipped.

**Fix.** Each leader first finds the end of the place's logs in its own log, by its count and its date, and likewise any backup beyond them. It writes nothing there until it has. If its log is shorter, or has another entry there, it has Raft confirm that it still leads, since a successor may have shipped those. It then logs `Forgotten`, as it does on a link's proof, and refuses what is queued, even a read that was waiting out a stall.
After every voter has rebooted, it [logs nothing until the place has answered](../awaiting-the-place.md), or an operator has vouched. So does a new shard that starts in a later boot than its format, since its disks look like copies from before its first entry. Copies from before an activation answer no member until an operator activates them again.

**Test.** `TestAShardOfOldDisksAnswersNoMemberWhileThePlaceOfItsBackupsIsAway`, `TestCopiesFromBeforeAShardsFirstEntryAnswerNoMemberWhileThePlaceIsAway`, `TestAShardThatItsShippedLogShowsToBeOldAnswersNoMember`, `TestABackupShowsDisksToBeOldThoughNoShippedLogDoes`, `TestAReadThatWasQueuedInAStallIsRefusedOnceTheShardKnowsThatItWentBack` and `TestWhatASuccessorHasShippedIsNotALoss`.

**What is left.** Every copy goes back, and the place has nothing later: there is no place, or the entries were never shipped. That is about the last second, or all of an outage of the place. `TestAShardOfOldDisksAnswersNoMemberThoughWhatItLostWasNeverShipped` is expected to fail.
The same goes for machines that are all resumed with their memory, while the place is away. A false vouch is [an issue of its own](vouch-is-believed.md).

**Proof.** Assume that (1) after a blackout, a cluster serves once its place, if it has one, has answered; (2) a running cluster confirms payments without waiting for the place; and (3) a server knows only its disk, memory, clocks and messages, and clients bring no proof of what they were told.
Copy every disk. By (2), a payment is confirmed of which the place hears nothing. Cut the power, and boot the copies. Each server, and the place, has exactly the inputs of a run in which the power failed at the copy. By (1) that run serves, so by (3) this one does.
Resumed machines have the inputs of a run in which all were only paused, which serves by (2).

**Tried and dropped.** Waiting only three seconds for the place. A shard then served for as long as the place was away.

**Cost.** Two listings for each leader. After a blackout, a place that is away stops payments until an operator vouches. A leader cannot read an encrypted log, so it stops even if the lost entries held nothing but the time. A cluster whose servers are all formatted again stops too, unless it is given a new id or place.

**A second attempt on the proof,** on paper. It holds if every machine of the cluster goes back. Letting copies from before the first entry serve was only a choice, and has been undone.
It does not cover one shard's voters going back while other machines live on. Links show that if the shard has since sent a message to one. Otherwise those machines could remember its position, as doors pass its answers on, and none does.
