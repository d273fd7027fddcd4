# Cheap handshakes

## The problem

Each of 250,000 terminals holds a connection, and they may [all reconnect at once](reconnecting.md). In a profile of that, handshakes took half of the servers' time. Yet curl, Node and browsers must still be able to connect.

## The options

`go test ./internal/server/identity -bench Handshake -cpu 1` times each end, with P-256 certificates. These are the means of two runs on a shared 32-core Xeon.

| Key exchange | Full: door; caller | Resumed: door; caller |
|---|---|---|
| P-256 | 328; 334 µs | 114; 123 µs |
| X25519 | 343; 351 µs | 124; 132 µs |
| X25519 with ML-KEM, which is Go's default | 411; 477 µs | 202; 270 µs |

A resumed handshake still exchanges keys, but signs and verifies nothing. A ticket is of use after a blackout only if its key survives a restart and every server has it.
But whoever has that key can forge a ticket, and so pose as any terminal at a door. Doors face the world, while a stolen server's key is of use only at the peer ports, which do not.

| Where ticket keys come from | Why not |
|---|---|
| Each server keeps its own. | A terminal has just lost that server, and takes the first other that answers. |
| A secret in every bundle, from which each day's key is derived | It looks like rotation, but one stolen bundle gives every key for ever. |
| The authority puts a chain of keys in each bundle, which ends with its certificate. | A stolen bundle would still open the doors for up to a year. |
| A shard's log | Keys would be in every backup, and unknown until the log is applied. |
| **Servers make random keys, and swap them over the peer port.** | Chosen. |

## The choice

- **Every server has a list of up to 16 keys.** It adds one when the newest is a day old, and drops those that are a week old. At each start, and about every ten minutes, it swaps lists with every other server.
  Lists are merged, so nobody leads and nothing must be agreed. A missing key costs only a full handshake.
- **The list is on disk, encrypted under the server's own key.** So neither a bundle nor a data folder is enough for a thief. `no_tickets` ends the use of all keys at once, and [revoking a server](authorities.md#session-tickets) replaces them.
- **A ticket holds the terminal's certificate,** so expiry and revocation are checked as before. Operators get none.
- **Each standby is replaced every two to four days.** Go issues tickets only in a handshake, so a terminal that had been connected for a week would otherwise have none. One without a standby still may not.
- **The key exchange is X25519 or P-256,** which differ by under a tenth. The price of leaving out the post-quantum hybrid is that recorded traffic is not safe from a future
  quantum computer. It takes one line in `identity/tls.go` to put it back.
- **Keys are ECDSA P-256,** since browsers do not accept Ed25519. The authority signs certificates directly, so there is no intermediate one to verify.

## What we got wrong

- We first left tickets out, guessing that they would save half of a handshake. They save nearly two thirds.
- With Go's own cache, only 12,580 of 15,700 clients resumed after a blackout. Go drops a ticket whenever a handshake fails, and in a rush many do. Our clients now keep it.
- We expected P-256 to beat X25519 clearly, since Go has assembly for it.
