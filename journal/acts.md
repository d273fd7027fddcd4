# The record of acts

**The problem.** In outside testing, an operator opened an account with 10^15 and lent another member's account to an accomplice. No server recorded
either, and the audit passed, because it took each account's word for what it was opened with. In the same tests a revoked operator vouched for a replica that had been
away when it was revoked.

**What to keep.** A typed event for each kind of call reads well, but the next kind of call is recorded only if someone remembers to. So a shard keeps the call
itself, for any operator's call that it does not refuse, and the door puts it into words by reflection. The price is that field names in `call` are seen by users.

A repeated attempt must not be recorded again. Leaving out every call whose bytes are already in the record would let an operator end a lease unseen, by making the call
once before its token was granted. So a call is left out only if it is in the record *and* changed no row.

Members can change their delegates as often as their quota allows. In one list, they could push an operator's act out of anyone's sight. They have a list of their own.

That list grew the live state by 69 GB a day for one hostile gateway. Keeping only its newest acts would let any member erase another's, and keeping the newest for each account would let a thief
erase its own. So members' acts are sealed with the payments of their time, as rows of the same kind under other keys. Operators' acts stay live, since every audit opens the books from them.

**Opening balances** are ordinary postings. They could have been made up when read, from the account's row, which costs no disk. But a feed is read by posting number, and
those would have had none. These are two runs each of `tollgate account open 1000 --count 20000000 --balance 1000000 ...` on `tollgate up --shards 4 --replicas 1`,
on a machine that other work kept busy:

| | Before | With postings |
|---|---|---|
| Time | 5.6 and 3.0 s | 6.3 and 8.5 s |
| Servers' processor time | 21 and 15 s | 28 and 34 s |
| Servers' memory, 8 s later | 3.1 and 3.2 GB | 4.9 and 4.6 GB |
| Disk | 103 MiB | 345 MiB |

That is 13 bytes an account on disk, paid once. Accounts that are opened empty have no posting.

**Calls that go to one server** (drain, hand-over, vouch) are needed most when no shard has a leader, so no log can be asked about the caller, or be written first.

- *Log the call, and fall back on the local replica when that fails.* This leaves open the very case that was found.
- *Ask the peers, and go ahead if none answers.* A revoked operator then only has to pick a moment when the server is alone.
- *Ask every replica, and need a majority of any one shard.* A confirmed revocation is in the log of a majority of every shard. This was chosen. It
  forbids a vouch for a server that is alone, but such a vouch could achieve nothing until a majority was up.

Asking only what replicas had *applied* would not do. After a restart with no leader, the revocation may be in the end of a log that cannot be applied yet, so replicas read that too.

The act is recorded after it is done, as soon as any shard has a leader. Recording it first would have listed acts that the server then refused, and would still have needed the other way
for outages. Until a shard takes the record, it [waits on two machines](bugs/act-unrecorded-after-a-stop.md).

A late copy of such a call is refused by a version that covers the process, the acts so far, the term, the leader and the replica's incarnation. A counter of acts alone would let
an abandoned hand-over depose the server when it next leads, and a late vouch speak for a disk that had been swapped since.
