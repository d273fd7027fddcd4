# Two old disks made a shard forget, though the third replica had the proof

**Kind:** lost data. **State:** fixed. **Found by:** a tester of rejoining.

**How it showed.** W is killed, and a payment commits on A and B. Both are put back from earlier snapshots, with a reboot, or one is and the other is emptied. The shard elected W, and called the payment aborted.

**Cause.** Two gaps. A replica counted as lost only if it said so, and it answered the other before W had told it. And followers send each other nothing, so W knew nothing of the other follower's syncs.

**Fix.** Each Raft message, and each answer to a rejoin, has the highest count of syncs that its sender has heard of for *every* replica. An answer also has the count that its sender began to rejoin with.
Whoever weighs the answers counts a disk as lost if any of them shows it up.

**Test.** `TestAWitnessShowsUpTwoOldDisks`, in every order of starting. The model holds with `ASSUME=A_MINORITY_OR_A_WITNESS`, and `LOST_ONLY_BY_ITS_OWN_WORD` and `FIRST_HAND_ONLY` each fail.

**Tried and dropped.** On paper: judging a running replica's count too. Answers are made at different moments, so a busy leader would seem old.
The model also showed that a proof is no use to a replica that had its answer before the witness had the proof. That, and copies made after the third was last in touch, are [the case that nobody can tell](old-disk-then-lost-disk.md).

**Cost.** A number for each replica, in place of one, in each Raft message and answer.
