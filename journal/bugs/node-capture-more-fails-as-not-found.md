# After a broken connection, Node's captureMore failed as not_found

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** 6 to 27 of 390 calls failed so while connections were reset, and none had tried to capture.

**Cause.** It first reads its own id, and expects `not_found`. One lost attempt marks even a read as unknown, and that was passed on.

**Fix.** A read's `not_found` stands whatever became of earlier attempts.

**Test.** "a further capture goes on after an attempt of its read was lost" in the Node client.

**Cost.** None.
