# A sum in every log position

Raft takes two entries with the same term and index for one. [A leader that is resumed from a snapshot of its memory](bugs/resumed-leader-forks-its-term.md) breaks that with a single fault.
So a position now has a third part, `hash(previous sum, term, data)`. Two logs with the same position are equal up to it.

## What identifies an entry

| Option | Result |
|---|---|
| The count of a replica's syncs, which peers already remember | A resumed leader that syncs a few times before it reconnects has outrun it. And one that is found out keeps its forked entries. |
| A random number in each entry | The snapshot has the generator's state too, and draws the same number. |
| The checksum of what has been applied, which replicas already compare | It shows the fork only after both sides have been applied and answered. |
| A running hash of the entries' bytes | It costs the leader 0.27 µs for an entry of 4 KB, with xxhash, and followers nothing. **Chosen.** Servers are trusted, so it need not resist forgery. |

## Where the sum travels

| Option | Result |
|---|---|
| In the entry's data | The library makes each term's first entry itself, with no data. And the first release's entries would have to be told from the others. |
| Nowhere: each follower computes it | A follower that is sent one of the first release's entries would give it a sum, while its peers have 0. They cannot compute theirs, having compacted different parts of the log. |
| In Raft's envelope, beside the append | The log must keep the sums of entries that Raft has taken and not yet saved. **Chosen.** |

Those unsaved sums may belong to entries that Raft has refused or replaced. So a mismatch first makes the replica save everything, and compare again.

The sum at the rows' position is a row of its own, outside the shard's tables. A snapshot thus brings it along, a crash in mid-install cannot part the two, and no stored encoding changes.
Each record of the log says which form it has, so opening a folder of layout 7 rewrites only its label. That comes first, since the first release would take a new record for damage.

## Getting out of a fork

The library cannot truncate a log within a term.

| Who finds it | What it does | Why |
|---|---|---|
| A leader that is shown an entry of its own term which it lacks | It rejoins as lost, and drops the entries that it has not applied | Rejoining alone is not enough: it keeps its side of the fork, and the next leader's first append stops it. Dropping them needs no restart and no snapshot. |
| A follower whose leader's own term forks | It raises the term, and tells that leader | Nobody knows yet which side will win. |
| A follower whose log forks from a later leader's | It stops, and its next start sets the folder aside | On a shard with no witnesses its side may hold a confirmed payment, so the folder is evidence. |

A vote from a forked log does not count by itself, since the voter takes the longer log of a term for one that has all of its own.
On a shard with no witnesses, two forked followers whose leader is dead therefore wait for it.
