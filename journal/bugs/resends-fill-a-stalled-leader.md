# Link resends to a stalled leader piled up without a bound in bytes

Lead L29.

**Kind:** memory without a bound. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** By reading, and then in a test: the inbox kept all of a thousand packets of a megabyte.

**Cause.** Each link sends its window again every 400 ms to a leader whose server is alive. The inbox counted messages, and a whole window is one.

**Fix.** Beyond 64 MiB, the inbox drops the packets of each server that has over 1 MiB in it, and reports the loss. Small senders, such as followers, still get in. A link's window is [bounded in bytes](entry-too-large-to-send.md) too.

**Test.** `TestResendsToAStalledReplicaAreBoundedInBytes`.

**Cost.** What is dropped must be sent again.
