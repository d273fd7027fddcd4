# A shard that synced slowly committed payments, and never answered their repeats

**Kind:** hang. **State:** fixed. **Found by:** a tester of the whole cluster, from outside.

**How it showed.** While a shard's three replicas took 600 ms a sync, about 15 of 350 payments had no answer in 10 s, although they had committed. Each repeat was told that the shard had not answered in time, and so were most reads.
It needed an id below the floor, whose repeat is a read of history.

**Cause.** A replica reads no message while it syncs, and a door allows a call 1.5 s.

1. A read waited for up to three syncs: the one under way, its entry's, and the next, which the leader had begun just before the acknowledgement came.
2. A read of history then waited for a follower to end its sync.
3. That follower took the call, synced its next entry, and only then began the read. By then it was over 400 ms old, and was passed on. So on a busy slow shard no replica ever answered one.

**First fix.** While every majority has a replica whose rounds of work take 300 ms, the leader proposes no more until what it has synced has been applied (`awaitsSlowMajority`). So a call waits for two syncs.
Such a leader also reads history itself, beside the follower that the door asks, and the first answer wins. Every replica starts its reads of history before it syncs.

That left every attempt unanswered from 1.5 s a sync. So such a leader now also proves that it leads by a round of heartbeats, before it appends a batch (`Leader.EarlyAnswers`).
That answers reads of accounts, of history and of outcomes, and repeats of a finished payment. Calls about leases, and about payments that are open or unknown, depend on the time, and still wait for their entry.
A batch also takes what is left in the queue, up to four entries. Those are the newest calls, and the only ones for which doors still wait.

**Fix.** [No replica waits for its log's sync](../asynchronous-writes.md), so that second mode is gone. Any read or repeat whose entry has been in flight for 200 ms is confirmed by heartbeats.
That now includes open payments, values, and the holders of a lock unless a lease may have run out. With syncs of 1.3, 2 and 4 s, all of 100 attempts at each of five calls are answered.

**Test.** `TestAShardThatSyncsSlowlyAnswersReadsAndRepeats`: 0 of 40 repeats were answered without the fix, and all 40 with it. `TestASlowLeaderThatIsCutOffAnswersNoRepeat` guards against the two short cuts below.
On real processes, the scene that showed it left no payment unanswered in three runs.
`TestAShardWhoseSyncsTakeSecondsStillTellsAnOutcome` and `TestABusyShardWhoseSyncsTakeSecondsAnswersReadsAndRepeats` fail without the heartbeats, which have not been tried on real processes.
`TestASlowLeaderThatWasReplacedAnswersNothingEarly` fails if the leader does not wait for their answers. `TestAShardWhoseSyncsTakeSecondsStillTellsWhoHoldsALock` failed until the second fix.

**Tried and dropped.** Two short cuts were considered and not built: to tell a finished payment's outcome with no proof of leadership, and to let a repeat use the entry that an earlier attempt waited for.
With either, a deposed leader could serve a terminal whose revocation had been confirmed. With the second it could also give an old balance.
An answer that a lease has run out between entries would rest on a time that no entry has, which the next leader could take back.

**Cost.** Nothing that must be synced can be confirmed sooner than the disks allow. A new payment or lease needs up to two syncs to fit in a door's 1.5 s, and is otherwise `unavailable`, with its outcome learnt by repeating it.
`CheckToken`, `Await`, and the status of an unknown id still wait for their entry.
