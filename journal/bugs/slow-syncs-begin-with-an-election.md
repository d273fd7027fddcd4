# Disks that turned slow one after another cost an election that nobody could win

**Kind:** hang (Termination). **State:** fixed. **Found by:** a tester of the whole cluster, from outside.

**How it showed.** As all three of a shard's disks went to 600 ms a sync, its leader stepped down, the next came 4 s and two terms later, and aborts were 5.1 to 6.4 s late. The simulator showed the same when the leader's disk turned slow 30 to 500 ms before the others.

**Cause.** The first guess was the leader's check of its majority. It was not that. While the leader was in its first slow sync the followers had nothing to sync, so they still seemed quick, and one campaigned.
Its own sync of the new term was slow. Meanwhile the leader came back and gave the other follower more entries. So the candidate could not win, but its term deposed the leader, and then all waited for a timeout and for turns that had grown with the disks.

**Fix.**

- Before it campaigns against a leader whose server is alive, a follower whose disk has seemed quick times it again. If it is slow, the timeout rises and the leader stays.
- The disk may still turn slow between that sync and the next. So a slow shard's leader that is deposed by a term with no leader campaigns at once, and its followers do not stand by it against itself.
- A leader does not hand over, for speed, to a replica whose rounds are slow now. Fitness takes seconds to show that, and the handover stopped the shard for 3.6 s.

**Test.** `TestDisksThatTurnSlowOneAfterAnotherDoNotStopAShard`. Its latest abort was 6.7 s late without the fix. With it that is 2.2 s, and 4.0 s if the disks turn slow just as the term is raised.

**Tried and dropped.** Timing the disk was not enough alone: in a window of about 4 ms, aborts were still up to 7.4 s late.

**Cost.** One more sync before a campaign against a leader that is silent and alive. If the disks turn slow in that window and the log also begins a new file during the election, which takes a second sync, the 5 s can still be missed:
5.3 s, with the simulator's files of 8 KB. Real ones have 16 MB.

**Since then,** [three rules](../elections.md) have replaced this fix. Its tests stay.
