# Versions and upgrades

**Problem.** On one commit a payment was proposed, its proposer was revoked, and a yes then committed it. Every server was stopped cleanly and a later commit was started, in which
a revoked party aborts a payment. Each replica applied its log's tail again, under the new rule. The payment was now aborted, the payee on another shard kept the credit, and 8,000 EUR had
become 8,100. We had versioned the bytes and not their meaning. The simulator could not have seen it, since all of its servers ran the same rules.

| Option | Why not |
|---|---|
| Flush the rows at a clean stop, so that nothing is applied again | A crash, or a follower that lags through the upgrade, still applies old entries by new rules |
| Log the effects of calls, not the calls | Replicas would need no rules at all, but a leader would have to apply each entry before replicating it, and undo that when it is deposed |
| Separate versions for rules, packets, rows and backups | Four numbers to raise, and their combinations to test |
| Translate link messages between versions | A receiver cannot refuse a commit, so every new message would need an old form |
| **One version, named by each entry** | Chosen |

**How it spreads.** An operator's `Upgrade` is logged only if every server's packets say that it has the version. After that, each packet carries the highest version that its sender knows of,
and a leader logs nothing below what it has heard. I first put the version only on link packets, as with cuts. That misses a call which a raised door sends to a shard that is not raised: the leader
would apply fields that its followers, decoding the older format, never see.

**Rows** begin with the version that they were written at, which costs a byte. It must be the version of the row's last change. Using that of the checkpoint would make replicas'
rows differ, since they checkpoint at different times.

**The checksum** of what a replica has done could have travelled on heartbeats. It goes in the log instead, at about ten bytes an entry. That also compares a replica with its own former self, and so
catches the fault above, where every replica changed together.

**Testing it before there is a version 2.** A build patched by the drill would need the source and a compiler wherever the drill runs. So the program has a *trial* version, with one other rule and one other encoding, which
the simulator and `drill upgrade` treat as the next release. Recorded logs from the stories, twelve seeds and a set of crowds pin version 1.

**Recorded logs** first had one hash of all the rows after each entry. A change of page size then failed them with no clue, though no caller could have told. Each log now has a transcript of its
answers, outcomes, messages, leases and accounts, and the rows have a hash for each table. I had meant to keep hashes for each kind of thing, to save room. The transcripts compress to about 0.8 MB for a version,
and only they can print the line as it was. They leave zeros out, so a field that a later version adds changes nothing. With pages of 16 postings, or of 32 accounts, the behaviour is the same, and the test names the tables.
It also names the checksum that replicas compare, which covers the bytes of history: a new layout must stop comparing that across the upgrade.

**Version 1's data** is kept as two whole clusters that ceb0ca6 wrote, in `internal/lab/released`. They have no keys, since certificates would expire: the test issues new ones under the same cluster id.
Holds and waiters run out by the date, so they are checked by replaying the folders with no server.

**Accepted losses.** The rules for an accepted loss stay for version 1, in `shard/acceptedloss.go`, only so that its logs can be applied again. A shard that ceb0ca6 left between
accepting a loss and hearing the other shards' revocations cannot finish that now. It stops, as one that has lost data does, and `salvage` takes it.
