# A plain call that waited for an authorisation was kept until its deadline

**Kind:** hang (P9). **State:** fixed. **Found by:** a tester of the core.

**How it showed.** The payer's shard had no majority. Its yes, sent as JSON with `wait`, was answered after 20 s, when the payment timed out. With an ordinary payment it was "pending" after 1.7 s.

**Cause.** A door keeps such a call only while a voter is awaited. A pending authorisation always lists its payee, who cannot say yes until it is authorised.

**Fix.** The door does not count that payee.

**Test.** `TestPlainPayWaitsOnlyForVoters` in `internal/server/door`.

**Tried and dropped.** Nothing.

**Cost.** None.
