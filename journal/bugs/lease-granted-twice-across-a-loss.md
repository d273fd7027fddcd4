# After an accepted loss, a lock had two holders, with the same token

**Kind:** wrong answer (P10 to P12, P90, P92). **State:** partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md). **Found by:** a tester of the operator's tools.

**How it showed.** In a record of real servers, a holder's lease was forgotten by `vouch --accept-loss` while it was still certain of it. Scripts then showed three things.
The lock was granted again at once. The new grant had the forgotten one's token. And a lease that the surviving disk remembered was current again, although the lost disks may have granted its successor.

**Cause.** A restore ends every lease, [waits out those that it has forgotten](lease-granted-twice-across-a-restore.md), and takes a new generation of tokens. An accepted loss did none of those.

**A first fix, since removed.** The entry that accepts a loss ends the shard's leases and waits, and nothing is granted for `max_lease`. A generation cannot be taken without the cluster's folder, so the tokens leap within theirs:
to the clock's milliseconds if that is higher, and then by ten thousand million. The clock covers a disk that has missed the first leap.

**What that left.** A holder is told `stale_token` before its time, and unfenced debits of its account go ahead, as after a restore or `EndLease`. That is what the tester's record showed, as P90 and P92: a shard cannot honour a lease that it does not know.
Tokens can still fall or come twice if the loss forgets an activation, or if it forgets [another loss](accepted-loss-forks-feed-and-export.md) and the clock has not passed the tokens since. The wait is the `max_lease` of the moment, so do not lower that first.

**Tried and dropped.** On paper: holding back every debit for `max_lease`, since any account may have been leased. That stops the shard's payments for a holder whose writes are refused anyway.

**Fix.** No shard accepts a loss any more. [A salvage](../salvage.md) takes all shards back together, as a new cluster. Tokens come from a new generation, even if the disks have missed an activation. Leases still end early, as at any restore, which is among the limits.

**Test.** `TestASalvageGivesNoTokenAndNoCursorTwice`.

**Cost.** The whole cluster stops for a recovery, and healthy shards may go back too.
