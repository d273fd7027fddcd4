# Inviting voters before the terms are replicated

**Problem.** Seven payments in ten have a voter, who is invited only once the terms are in the log. That is one round of three.

**Tried** (`003584f`): the leader sends the invitations as it proposes the entry. A vote that overtakes its payment already waits for the next entry, so it took 30 lines.

| 48 VMs of 4 cores, 40,000 payments/s | p50 | p99 | Violations |
|---|---|---|---|
| Invite when applied | 23.9 ms | 45.7 ms | 0 |
| Invite when proposed | 21.2 ms | 49.4 ms | 389 |

`docs/results/machines.jsonl` has every run.

**Why it lost** (removed in `83cc11a`). A proposer that sends two sets of terms under one id had both shown to voters, though one was then refused. "Refused" must mean no effect, and the history
checker said so. That could be patched, but the deeper fault cannot: if the leader dies in that round and the proposer vanishes, a voter has said yes, and perhaps prepared its own database, for a payment
that no shard has heard of. "Not found" is not final, and only the proposer may make it so. That is a party left in doubt, which is the one thing that Tollgate is for preventing. Under 3 ms does not buy it.

## Previews

A voter that asks is now shown the terms at that same moment, without their digest. It may think, but cannot vote, and is told to hold nothing. So neither fault arises: a refused proposal has bound nobody.
The leader first checks all that the proposal will be checked for, so a voter's list of inviters covers previews too. Our clients hand the result to the vote only if the invitation has the very same terms.
For a whole member, the leader chooses the gateway at that moment, and invites the same one. The preview counts as an open invitation meanwhile, or all of one entry's payments would go to one gateway.

With sites 20 ms apart and voters that think for 20 to 80 ms, the simulator's p50 fell from 68 ms to 47, and its p99 from 71 to 67 (`7aff1a7a`). It costs one more message for each vote, so it is off by default, and `bench --previews` marks its figures.
