# An election among slow disks misses the 5 s

**Kind:** broken promise (Termination). **State:** fixed. **Found by:** the simulator, once it held payments to the 5 s while faults last. A tester then showed it on real processes, in two runs of two, by killing the leader of a shard whose syncs took 950 ms.

**How it showed.** A shard's syncs began to take 0.72 to 0.80 s, its leader was replaced, and a payment was still open 5 s after its deadline. Nobody had died. That was 3 of 583 seeds that were all given such a spell, or slow round trips.
One in 1,351 missed them in an election with round trips of 0.9 s, and one in 2,785 under a leader that stayed, with syncs of 0.97 s. Those seeds were not kept.
Random stories with syncs or round trips of 0.9 to 0.99 s showed more. After a leader's death, the latest abort was over 5 s late in 25 of 52 with slow disks, and in all 23 with slow paths, by up to 13.1 s.

**Cause.**

1. A rival's turn came while the first candidate was still in its sync, or its request on the way. So about half of the elections had split votes.
2. When all paths turned slow, each follower found the leader dark and campaigned at every tick, which threw its answers away.
3. A candidate's timeout counted from before its trial vote, so it could give up an election that it was winning.
4. A dead leader was allowed as long as a slow one.
5. Compacting the log took a sync of its own, before which entries and votes waited.
6. A leader could give a handover up just after telling its successor to campaign. That one then deposed it, and lost.

**First fix.** In that order:

1. A slow shard's replica that would vote for a rival stays out for two answers' time (`yieldTo`).
2. A follower campaigns against a dark leader only while a majority is not late.
3. The timeout starts again when the term is raised.
4. A leader whose server has gone silent is allowed only the usual timeout.
5. A slow replica compacts with its next write.
6. A handover's timeout starts again, once, when the successor has caught up.

Of 260 such deaths, one now took a second election. The latest abort was still over 5 s late in 85, by up to 9.1 s.

A change of leader still made a decision wait for up to seven writes or round trips, one after another: two entries in flight, the candidate's vote, a write under way, the other's vote, the new leader's first entry, and the abort.
Seven fit in 5 s only up to 0.7 s each. If the leader's disk hangs, its followers first wait for three more, so then the limit is 0.5 s, and less for a shard that is wholly drained, whose turns come later.

**Fix.** [Writes beside Raft](../asynchronous-writes.md) and [three rules](../elections.md) replaced most of that. A change of leader takes four writes, and a leader whose disk hangs goes on serving until it has handed over.

**Third fix.** Seven of 300 random stories still missed the 5 s, all with a killed leader and round trips of 0.87 s or more. So did a seed with a handover. There were three causes:

1. A death is known after half a round trip and 700 ms, and four more round trips followed. The trial now runs during that wait, once the leader has missed two heartbeats. A message from the leader ends it, and a voter agrees only if it misses the leader too.
2. When paths turn slow, followers begin trials, and the one with the shorter log is refused. That refusal arrived during its next trial, and Raft counts only a voter's first answer. A refusal is now ignored if the log has since caught up with the voter's.
3. Two followers send each other little, so the mesh had not got used to their slow path. One voted for the successor of a handover, found it dark at once, and deposed it. A leader or a candidate is now not late unless it takes twice as long as a quorum does.

With only the first mended, over 30 of 600 random changes of leader at round trips of 0.85 to 0.995 s missed the 5 s. With all three, none of 2,000 did:
`go test ./internal/lab/sim -run AsItsPathsTurnSlow -slow-changes 2000`.
No system meets 5 s at every speed, since a durable decision takes a round trip. A shard whose round trips take over a second counts as having no majority.

**Test.** `TestAShardThatHasJustTurnedSlowDoesNotSplitItsVotes` fails without 1 or 2, `TestASlowShardWhoseLeaderDiesDecidesInTime` without 4, `TestASlowReplicaCompactsItsLogWithNoSyncOfItsOwn` without 5, and `TestASuccessorThatCatchesUpAtTheLastMomentWins` without 6.
3 has no test of its own: without it, 4 of 156 random deaths among slow disks took a second election, and with it none of 162.
`TestASlowShardThatChangesItsLeaderDecidesInTime` and `TestASlowShardWhoseLeadersDiskHangsDecidesInTime` failed until the second fix.
`TestAShardWithVerySlowPathsWhoseLeaderDiesDecidesInTime` and `TestAShardThatChangesItsLeaderAsItsPathsTurnSlowDecidesInTime` failed until the third, and `TestARefusalOfAnEarlierTrialDoesNotSpoilTheNext` fails without its 2.

The seeds used to excuse a crawling shard whenever it elected, and also whenever its writes took over 0.7 s. They no longer excuse it at all.
With no excuse at all, and before 6, 1 of 2,052 spells of 0.6 to 0.99 s that followed other faults failed, by cause 6. Five more came within a second of the limit, and the three of them that were traced were handovers.

**Tried and dropped.** Appending the abort with the leader's first entry. A trial build dated an entry from the end of its log as soon as it was elected, before it had applied anything.
Of 20 deaths with round trips of 0.875 to 0.989 s, 5 missed the 5 s, both with it and without. The likely reason is that the Raft library sends a new leader's empty entry by itself, and then nothing more until a follower has answered.
So the library would have to change. These were not built:

- Leaving the trial vote out would save a round trip. But a follower that is cut off would then depose a sound leader when it came back.
- A drained leader could stay while its shard is slow. But then nobody could drain a server to replace its slow disk.
- Waiting less for a leader that is in a sync would depose slow leaders that work, and waiting longer would make every shard bear a stalled disk.

**Cost.** A rival that cannot win may delay a slow shard's election by two answers. A failed handover may stop a shard for two timeouts instead of one. No format changed.
