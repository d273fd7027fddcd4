# A moved replica could fetch its old folder only if that was tiny

**Kind:** hang, with confirmed payments out of reach (P682). **State:** fixed. **Found by:** a tester of the core.

**How it showed.** One disk was lost [during a move](move-leaves-a-replica-short.md). The new server failed again and again to fetch the old folder of 19 MB, with `unexpected EOF`, and the shard had no leader after a minute.

**Cause.** The answering end of a call aside wrote to the queue that packets use, whose writes never block. So the sender read the whole folder into memory, and closed the socket on all that the kernel had not taken. The tests' folders fitted in a socket's buffer.

**Fix.** Once a connection is known to be a call aside, its writes wait for the kernel, as its caller's always did. The door's queue, which is the only other in a server, was already bounded.

**Test.** `TestAnAsideDeliversMoreThanTheSocketsHold`.

**Cost.** None.
