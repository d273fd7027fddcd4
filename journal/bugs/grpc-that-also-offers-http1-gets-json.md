# A gRPC caller that also offered HTTP/1.1 could not call

**Kind:** crash or hang (P277). **State:** fixed. **Found by:** a tester, which was a model, with one TLS configuration for `net/http` and gRPC.

**Cause.** The door told gRPC from JSON by the handshake alone, and preferred `http/1.1`, since curl offers both.

**Fix.** On such a connection the door looks at the first four bytes, and serves HTTP/2 if they begin its preface. It serves a plain gRPC call that comes over HTTP/1.1 too, with its status in the trailers.

**Test.** `TestGRPCServesACallerThatAlsoOffersHTTP1`.

**Tried and dropped.** On paper: preferring `h2`. Curl and Java would then send JSON over HTTP/2, which needs a second HTTP/2 server whose memory the door does not count.
So a library that offers `http/1.1` and then refuses to be given it still fails, in its handshake.
