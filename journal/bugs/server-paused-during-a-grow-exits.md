# A server that stalled during a grow exited when it woke

**Kind:** crash (P22, P146). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** A server with one replica was paused for 3 s. It woke, and exited for want of a cluster file that was already in its bundle.

**Cause.** Word of the split came before it had read the file again. That stopped the replica, and any failure of a server's only replica ended the server.

**Fix.** That replica now waits, and is opened again as soon as the server has followed a newer file.

**Test.** `TestAServerWithOneReplicaOutlivesWordOfAShardThatItDoesNotList`.

**Cost.** None.
