# Answers that were never read used up a server's memory

**Kind:** crash, security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** One terminal made plain `Feed` calls with an HTTP/2 window of zero, and took 3 GB of a server in 7 s.

**Cause.** A call stopped counting when its handler returned, though gRPC still held its answer, in a pooled buffer of 1 MiB.

**Fix.** The door follows the HTTP/2 frames itself. A call keeps its place, and its bytes in [the one account](../door-memory.md), until its last frame has been written or it is reset.
Buffers are exact. A connection that takes nothing for 10 s is closed.

**Test.** `TestAnUnreadAnswerKeepsItsPlaceAndItsBytes`, `TestUnreadPlainAnswersAreBounded`, and the drill's `unread-calls`.

**Cost.** gRPC's buffers are no longer reused, and a gRPC stream has one batch at a time on its way out. Neither was timed.
