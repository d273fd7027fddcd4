# Over JSON or plain gRPC, the door kept dead waiters in the queue

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Ten waiters sent one `Await` each and fell silent. They kept their places, and each was granted a whole lease in turn.

**Cause.** The door repeated a plain `Await` for as long as its socket was open, and the leader took each repeat as a sign of life. The lease's time was also counted from the last repeat.

**Fix.** The door asks once, as for a stream, and the caller must ask again.

**Test.** `TestAPlainAwaitIsAskedOnce`, which replaces the test that pinned the repeats, and `TestSilentWaitersOverJSONAreDropped`.

**Cost.** A plain caller needs a loop: `Await` with `wait` may now answer with a position.
