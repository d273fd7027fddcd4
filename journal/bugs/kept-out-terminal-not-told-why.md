# A terminal that had to wait after a restore was only hung up on

**Kind:** other. **State:** fixed. **Found by:** a tester of the core, with the outside check.

**How it showed.** Until `activate` had let them in, the old cluster's terminals and operators got "connection reset by peer", and `Dial` ran out of time. So did the outside check, which connects before it activates.

**Cause.** [The fix that keeps them out](revoked-keys-return-after-restore.md) closed their connections straight after the handshake.

**Fix.** They are welcomed, and each call is refused as `unavailable`, with the reason. Such a stream cannot listen or stand by. Once its terminal is let in, its calls are served, and if it had asked to listen it is closed, so that it asks again.

**Test.** `TestATerminalThatIsKeptOutIsToldWhyAndHearsNothingUntilItIsLetIn`.

**Cost.** A terminal that may have been revoked learns the servers' addresses and the id clock. A voter that connected early listens up to 5 s after it is let in.
