# `status` took a handover for an outage

**Kind:** wrong answer, to an operator. **State:** fixed. **Found by:** CI, in `TestDemo`, and then by a script that hands the lead over once a second.

**How it showed.** About one look in a hundred exited with 1, and said that a shard's payments were refused and to start its servers. Every server was up, and every payment committed.

**Cause.** It judged by one look, and the servers are not read at one instant. In a handover no replica says that it leads for some tens of milliseconds.

**Fix.** It looks again for up to 5 s, unless the shard plainly lacks servers. On cores that were withheld in bursts, the script then had no false alarm in 268 looks.
[`move` and `hand-over`](move-takes-a-late-answer-for-an-outage.md) had the same mistake.

**Test.** `TestStatusWaitsForAnElectionAndForNothingElse`.

**Cost.** A shard whose servers are up and cannot elect is reported 5 s later.
