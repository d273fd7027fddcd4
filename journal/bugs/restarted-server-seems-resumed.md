# A server that had only restarted took itself for resumed

**Kind:** needless refusals. **State:** fixed. **Found by:** the small `chaos` drill, once.

**How it showed.** After the faults had healed, the audit could not connect to a server that had been killed twice behind a cut. Its door hung up after the handshake.

**Cause.** That run left no log, so this is inferred, and then shown by a test. An acknowledgement gave a packet's number and not its boot. A late packet of the boot before made a peer acknowledge a number that the new boot had not reached,
which is how a machine learns that it was resumed from a snapshot. That had only cost the calls under way, until such a door came to [hang up on its callers](resumed-door-reads-a-refused-call.md).

**Fix.** An acknowledgement names the boot. That replaces a guess at whether the two ends were in step.
A second reader found that a resumed boot then went unheard if the last packet taken was a late one of the boot before. So any boot but the acknowledged one is told how far it had come.

**Test.** `TestALatePacketOfAnEarlierBootIsNoSignOfASnapshot`.

**Cost.** Five bytes in each packet.
