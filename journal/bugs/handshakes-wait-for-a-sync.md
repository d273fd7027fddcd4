# Handshakes wait for a sync during a rotation

**Kind:** late answer. **State:** fixed. **Found by:** the outside checker's scene `slow-syncs`.

**How it showed.** With syncs of 600 ms, 3 of 29,507 reads of a receipt took 2.3 s while the keys were rotated.

**Cause.** A server writes a copy of its trust beside the sync marker, under the lock that every handshake takes. That copy is in memory, but it and its folder were synced all the same.

**Fix.** It is renamed into place with no sync. The copy on disk is synced as before, outside the lock.

**Test.** `internal/lab/outside/run . -scene slow-syncs`.

**Cost.** None.
