# Cheap handshakes

250,000 terminals each hold a connection, and may all reconnect at once. So a handshake's CPU matters, and curl, Node and
browsers must still connect.

`go test ./internal/identity -bench . -cpu 1`, one run on a shared 32-core Xeon. Each figure is both ends together, with
P-256 certificates.

| Key exchange | A handshake |
|---|---|
| P-256 | 659 µs |
| X25519 | 676 µs |
| X25519 with ML-KEM (Go's default) | 859 µs |

- **Key exchange: X25519 or P-256.** The post-quantum hybrid costs 27% more, and about 1 KB each way. The price of leaving it
  out is that recorded traffic is not safe from a future quantum computer. It is one line in `identity/tls.go`.
- I expected P-256 to beat X25519 clearly, since Go has assembly for it. The gap is within the noise, so clients prefer neither.
- **Keys: ECDSA P-256.** Browsers do not accept Ed25519 certificates, so it was not measured.
- **No session tickets.** Not measured. Every handshake would pay to issue one, and a ticket is good only at the running server
  that issued it, which is the one that a reconnecting terminal has just lost.
- The authority signs certificates directly, so each end verifies two signatures and no intermediate.

Issuing a key and a certificate takes 148 µs, so 250,000 simulated terminals cost 37 CPU-seconds.
