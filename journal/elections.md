# Three rules for elections

**Problem.** Raft stood still during each sync, so a slow disk looked like a dead replica. Seven bugs had each added a rule. `elections` had twenty fields, three paths campaigned, ten postponed a campaign, and two made a sync only to time it.
A slow shard had a second mode, with its own reads, batches and route to history. Timeouts were forced with the library's deprecated `TickQuiesced`. Three known issues about slow shards remained.

**Chosen.** [Heartbeats no longer wait for a disk](asynchronous-writes.md), which leaves three rules and nine fields.

1. Followers campaign, each in its turn, when the mesh finds their leader's machine dark, or that machine says that it no longer leads. A candidate that has their vote counts as the leader.
2. A silent leader or a campaign has a timeout of 400 ms, which doubles with each term that fails, twice at most. It is never less than three answers of the quickest quorum.
3. A leader hands over when its present write has taken 350 ms longer than two of most others'.

| Option for the timeout | Verdict |
|---|---|
| Only double it | Not built. With syncs or round trips of 950 ms it would learn by two failed terms, and a test requires that the first succeeds |
| Remember each disk's last sync for 15 s, as before | With no leader nobody syncs, so that needed the extra syncs |
| **Time the writes under way** | Chosen. The votes are those writes, so the timeout grows while they last, and is forgotten within 2 s |

## A change of leader

It took up to seven writes in a row, and now takes four: one under way, the vote, the first entry, and the decision. A trial vote waits for no disk, and on slow paths it [runs while the leader's silence is still being timed](bugs/slow-election-misses-the-deadline.md). A candidate asks while it syncs its own vote.
If the whole quorum is slow, a successor is told to campaign once it has received the log, and before it has synced that.
The simulator's seeds used to excuse a shard that changed its leader while writes or round trips took 0.7 to 1 s. They excuse it no more.

These are the stages when the machine that leads four shards loses power, with one of their witnesses. They are from the simulator, where a packet or a sync takes 1 to 2 ms:
`go test ./internal/lab/sim -run LeadsEveryShard -losses 60 -v`. Each is in ms from the loss until the last shard is there, as the median and the most of 60 moments.

| Stage | What it waits for | Lateness as of the door's tick | Up to the moment |
|---|---|---|---|
| The first trial | Twice 50 ms and two round trips: once for the path, and once for a relay | 124, 137 | 111, 113 |
| A request for votes | A round trip to the other follower and the witnesses | 127, 140 | 115, 117 |
| The first entry | A round trip, and all their syncs together | 134, 146 | 121, 124 |
| A leader that serves | A round trip and a sync, and the same again for the mark | 145, 157 | 132, 135 |
| The slowest payment | Doors resend and links rewind as soon as they hear the leader. Then come the payment's entries, each with a mark | 200, 214 | 186, 202 |

Detection is most of it. One patience in place of two would save 55 ms, but every pause of 50 ms would then move all of a machine's leaders, so it was not tried.

## Wrong guesses

- That a disk's recent writes could say that it lags. After one stall of a second, each new leader handed over again: 9 leaders in 15 s. Only the write under way counts.
- That one measure of slowness would do. With disks in it, a stall of 2.5 s put the next trial off by 2.2 s after it had ended. Trials and turns need no disk, so only a campaign's timeout counts them.
- That a replica which has given way to a rival may try again after 200 ms. On slow paths the answers to its first trial then elect it too, and the votes are split.
- That a leader which the mesh does not hear is gone, even while its Raft messages arrive.
- That a leader which steps down needs no rule of its own. In a fresh seed, round trips jumped to 992 ms, so it did; its followers waited three of those for it; and a decision was late. The old excuse would have hidden that.
  Such a leader now also waits a second for followers that it still hears, and a drained one serves for two rounds before it hands over.
- That turns must grow with the round trip. With every replica drained, the first came after four. Rivals whose trials cross break the tie anyway.
