# A witness's unreadable record kept its whole server from starting

**Kind:** hang. **State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** A server with several replicas could not read `records.witness`, and exited at every start.

**Cause.** A failed write only stopped the witness, but a failed read at the start ended the server.

**Fix.** Both are now one case: the replicas run, the server reports the problem, and the witness keeps trying.

**Test.** `TestAServerStartsThoughItsWitnessCannotRead`.

**Cost.** None.
