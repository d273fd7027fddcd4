# A moved server's old machine is let in again, once its mates have restarted

**Kind:** other promise. **State:** open. **Found by:** a tester of the operator's tools.

**Promise.** docs/deployment.md, "Replacing a machine": "If the old machine starts again after a move or a removal, the others refuse it." P443: "those that have met it refuse its old machine."

**How it shows.** Server 1 dies, and `tollgate move 1 HOST` replaces it. The new machine joins, and later stops. The others are restarted in turn, as in an upgrade. The old machine then starts, with its old certificate and disk.
The others take it as server 1, though each has the move in `learnt`. It rejoins shard 0 as a voter, witnesses shard 1 with its old record, and its `/readyz` passes. `status` says both that server 1 is down and "Server 1 runs: let it catch up".
So payments are confirmed on a machine that the operator has written off, and will wipe. **No loss was shown:** incarnations keep its old log from voting before it has rejoined.

**Cause.** `transport.line.adopt` compares a certificate's `Moves` only with the highest that this process has seen, which a restart forgets. `server.identify` (peers.go) and `compareLayouts` never compare it with the layout's `Server(id).Moves`.

**Runs.** 3 of 3. With no restart (the control) the old machine is refused.

**An idea for a fix.** In `identify`, refuse a certificate whose `PostOf(certificate).Moves` is below `config.Server(id).Moves`. Take care with certificates from before `Post` had moves.

**Test.** [Its script](../../internal/lab/bugs/testdata/moved-servers-old-machine-rejoins/run) is expected to fail.

**Tried.** `8c97c36c` refuses a certificate with fewer moves than the server has learnt of. It misses a move that came in a copied file, and the file's own count cannot be used, since the first release left that out of certificates. It was not run on real servers, and is not in use.
