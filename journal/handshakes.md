# Cheap handshakes

## The problem

Each of 250,000 terminals holds a connection, and they may [all reconnect at once](reconnecting.md). So the processor time of a TLS handshake matters. Yet curl, Node and browsers must still be able to connect.

## The options

`go test ./internal/server/identity -bench . -cpu 1` ran once on a shared 32-core Xeon. Each time is that of both ends together, with P-256 certificates.

| Key exchange | One handshake |
|---|---|
| P-256 | 659 µs |
| X25519 | 676 µs |
| X25519 with ML-KEM, which is Go's default | 859 µs |

## The choice

- **The key exchange is X25519 or P-256.** The post-quantum hybrid costs 27% more, and about 1 KB each way. The price of leaving it out is that recorded traffic is not safe from a future
  quantum computer. It takes one line in `identity/tls.go` to put it back.
- **Keys are ECDSA P-256.** Browsers do not accept Ed25519 certificates, so those were not measured.
- **The authority signs certificates directly,** so each end verifies two signatures and no intermediate certificate.
- **There are no session tickets.** Every handshake would pay to issue one, and a ticket is good only at the running server that issued it, which is the one that a reconnecting terminal has just lost.
  A key shared by all servers would mend that, and was not tried. In a profile of a mass reconnection, handshakes took half of the servers' time, and a ticket would have saved half of that.

Issuing a key and a certificate takes 148 µs, so 250,000 simulated terminals cost 37 seconds of one core.

## What we got wrong

We expected P-256 to beat X25519 clearly, since Go has assembly for it. On a quieter machine, in four runs each, P-256 took 518 to 564 µs and X25519 took 508 to 513. So clients prefer neither.
