# A healthy shard's witnesses lacked its last 100 ms

**Kind:** lost data. **State:** partly fixed: while most witnesses are in reach. **Found by:** a reader of the fix for [all-disks-old-serves-stale](all-disks-old-serves-stale.md), of which it is what is left.

**How it showed.** A payment was confirmed. All of its shard's disks then went back, before the witnesses had been told. The shard ran without it.

**Cause.** An entry that every replica had was settled without the witnesses, which were told every 100 ms. All the replicas could also elect one before any witness had answered.

**Fix.** Every entry and every trial for an election waits for most witnesses, for up to 200 ms of the replica's own running. After that no entry waits, until they have taken the mark that was overdue.
[The model](../../spec/README.md) came first. Three of its runs that lose an entry lose none with `IN_REACH`. The largest, `FIRST=OLD SECOND=OLD THIRD=OLD LED=0 TERMS=1 EARLY_COPY`, has 10,896,989 hashed states.

**Test.** `TestAShardWhoseDisksAllGoBackJustAfterAPaymentRefusesToRun`, `TestWitnessesThatHaveBeenAwayAreWaitedForAgain`, `TestAllTheReplicasDoNotElectALogBelowMostFloors`.

**What is left.** What is confirmed while most witnesses are down, cut off or slower than 200 ms is lost if every replica then goes back. So it is if two go back while the third is out of reach. Replicas that are all resumed serve until the witnesses are heard, and [then stop](shard-serves-on-below-its-floors.md).
One resumed replica and one lost disk [now wait for the third](../hidden-quorums.md). `TestAShardWhoseDisksAllGoBackWhileItsWitnessesAreAwayRefusesToRun` is expected to fail.

**Proof that this must be left.** Assume that (1) a shard whose replicas all run confirms a payment within a bounded time, though no other server answers, nor the place of its backups; (2) such a shard runs again, with no operator, after a pause or a restart; and (3) a server acts only on its state and its messages.
Cut the replicas off, copy them, and by (1) confirm a payment. Put the copies back. Every server now has the state of a run in which the replicas stopped at the copy, and by (2) that run goes on. By (3) so does this one. Dropping (1) lets one dead shard stop another.
The same holds for two copies, if a majority must run again after a blackout that kills the third.

**Cost.** Each entry waits for a further round trip and sync, and for the mark before its own. In the simulator, with sites 20 ms apart, a payment's p50 rose from 68 to 163 ms, or with previews from 47 to 122.
With four shards at the peak, a commit takes 6.4 packets, 1.5 syncs and 4,357 written bytes, where the limits were 5.2, 0.95 and 1,750. A shard pauses for 200 ms when its witnesses die, and at each election while they are dead. Slow witnesses add up to 400 ms to an entry.

**A second attempt on the proof,** on paper. It holds if no other server answers. It does not cover witnesses that are down while other machines are up: a leader could name others in their place, by an entry that all the replicas have.
That is not built. An operator can move the witnesses, and the place of the backups has all but the last second or so.
