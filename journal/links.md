# Links between shards

**Problem.** Two-phase commit needs prepares and decisions to arrive, once, in order, across elections at either end. With 300,000 payments in
doubt, a recovery that asks about each is a storm.

**Options.** Per-payment retries and inquiries need tombstones at the participant (an abort may overtake its prepare), and their recovery grows with the
payments in doubt. A numbered stream in each shard's replicated state needs neither, and recovers with one cursor. We built only the stream.

**What it took to make it safe.**

- An acknowledgement is of what has been *applied*, so it is true whoever sends it, even a deposed leader. The coordinator's leader acts on it without
  logging it, which saves "committed" a round. It logs it later, with other work, to trim the outbox.
- Applying never blocks. An outbox is bounded only indirectly: a payment counts against its coordinator until its decisions are acknowledged,
  and payments that need a link whose oldest message is 1.5 s old are refused.
- A cursor that looks too old or too new is normal around an election. It is believed only after both leaders have proved that they lead; then the link stops and says so.

**Under the links: the mesh.** Doors, links and Raft all needed the same three things, so one layer gives them.

- *Loss is reported.* Packets are numbered, and a gap makes a door send its presence and its unanswered calls again. We had planned versioned presence
  and timed resending of invitations; both went away, and an invitation is never sent twice without a reason.
- *Nothing is delivered twice.* "Refused" would be a lie if a second copy of a call could succeed.
- *A way round.* If a path is [late](second-paths.md), a replica of either shard relays. Relays take turns, since nobody knows which of them reaches the far side.
- *Who leads* is one field in every packet's header. There is no "not the leader" reply: a door that resends has doubt anyway.

Servers speak framed TLS with a hand-listed binary codec, not gRPC and protobuf. Each type names its fields once for both directions, and the state machine uses the
same value types as the wire, so there is no conversion layer. Carrying the same packets over gRPC [doubled the servers' processor time](peer-transport.md).

**Wrong guess.** The consistent cuts used for backups rely on every link packet carrying a cut number. When leaders began to tell each other that accounts exist
([skipping-prepares.md](skipping-prepares.md)), that message carried none, and a backup could owe a credit to an account that it did not contain. A review caught it.
Anything that a leader learns from another shard and then logs must raise the cut.
