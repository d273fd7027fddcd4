# HTTP/2 control frames kept a core busy

**Kind:** security. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

Lead L25.

**How it showed.** docs/security.md admitted it. In the test, a terminal's window updates were read as fast as they came.

**Cause.** gRPC deals with them itself, and they paid only for their few bytes.

**Fix.** Each call and each message earns a connection four frames that do no work, and one more for each 4 KiB. Any others cost 8 requests and 1 credit each,
and later settings cost that for each byte. Headers that begin no call count too, and a short frame of a message costs 1 request.

**Test.** `TestWhatAsksNoLeaderIsChargedAsRequests`, and the drill's `control`.

**Cost.** A client that sends its messages in very short frames is read more slowly.
