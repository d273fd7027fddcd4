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
