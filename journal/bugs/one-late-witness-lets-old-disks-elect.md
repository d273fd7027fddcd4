# Resumed replicas elected one over a witness's objection

**Kind:** lost data (P4, P148). **State:** fixed. **Found by:** a tester of [the wait for the witnesses](witnesses-lag-100-ms.md).

**How it showed.** One witness was down while payments were confirmed. Every replica then went back with its sync marker, while another witness was down. The shard served without them.

**Cause.** It took most witnesses to stop an election by all the replicas, but two majorities of witnesses share only one.

**Fix.** One witness's objection stands until most have shown floors that the log covers.

**Test.** `TestOneWitnessesObjectionStandsUntilMostHaveNone`.

**Cost.** If one witness has the floor of a beaten fork while another is down, the shard waits for that one.
