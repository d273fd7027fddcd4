# A revoked terminal's yes for another's proposal still counted

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** Terminal 1.2 proposed with `vote_later`. A stolen 1.3 said yes for it, and was revoked. The last voter then said yes, and the payment committed.

**Cause.** Before it commits, the coordinator looks for a revoked terminal among the parties that the terms name. Any terminal of the proposer's member may vote for it, and nothing recorded which had.

**Fix.** An open payment records that terminal, and aborts as `revoked`, with it as the culprit, just as for a party.

**Test.** The last story of `internal/shard/testdata/revoked`.

**Tried and dropped.** Nothing.

**Cost.** The rules and an open payment's row changed. The payment aborts even if an honest terminal has repeated that yes.
