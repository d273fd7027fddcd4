# A move seemed to be over while its witness was blank

**Kind:** hang. **State:** fixed. **Found by:** `TestAReplicaAndAWitnessMoveUnderLoad`, in CI.

**How it showed.** A witness was moved, and `tollgate status` showed it in place, with no problem. About 0.1 s later the test killed a replica and another witness. The shard had no leader for as long as those stayed down. Nothing was lost.

**Cause.** A server listed a shard as `witnessed` once it might answer for it. But its record is blank until the leader has read its nonce, settled an entry and marked that, which takes two or three rounds of 100 ms.
A blank witness rightly counts for nothing while another is silent, so the shard had two replicas and one witness. The manual says to go on once `status` shows no problem, and that was too soon.

The same list misled `status --whole`, the check that a move leaves a quorum, and the end of a round of `spread`, `remove` or `grow`. Each also asks the leader, but a new leader misses no witness in its first second and a half.
A local cluster also called itself ready while one of a new shard's witnesses could still be blank.

**Wrong guess.** The log's last lines were of connections that were closed "to be read at another rank". Those came back within 0.1 s. The line that mattered was "the witness's record awaits proof", and no line says when a record is proven.

**Fix.** `witnessed` leaves out a blank record, and a blank one that a move has brought is a health problem. A round ends only when each witness lists its shard. A new local cluster waits for its witnesses.

**Tried and dropped.** On paper: letting a moved witness count at once, or after a shorter wait. The first is unsafe, since it and the silent one may hide a quorum. The second only narrows the window.

**Test.** `TestAMovedWitnessIsNotShownInServiceWhileItIsBlank`, `TestADutyIsBlankUntilAMarkOfItsOwnIsSynced`, `TestARoundIsNotOverWhileAWitnessIsBlankThoughNoLeaderMissesIt`.
Twelve runs of the first test to find it never hung. With a moved witness made to refuse marks for 2 s, one of two hung as in CI, and neither of two did with the fix.

**Cost.** A move of a witness, and the first start of a local cluster, end a few tenths of a second later.
