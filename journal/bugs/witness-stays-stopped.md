# One failed sync stopped a witness for good

**Kind:** hang. **State:** fixed. **Found by:** the outside check, with `-shards 4 -machines 6 -doors 2 -seed 9101 -rate 100 -duration 100s`. It broke P7, P64 and P117.

**How it showed.** Servers 4 to 6 each had a few syncs fail, and were soon ready again. Eighteen seconds later one site was killed. Shards 0 and 2 had no leader until it came back.

**Cause.** A server with one replica exits when its witness cannot write, and its supervisor starts it again. One with several carried on, and tried its replicas again, but never its witness.

**Fix.** It tries each second. The witness keeps its records in memory, and writes all of them whole before it answers again, so it believes no failed sync.

**Test.** `TestAWitnessWorksAgainOnceItsDiskDoes` in `cmd/tollgate`, and `TestItWritesItsRecordAgainAfterAFailedSync` in `internal/node/witness`.

**Wrong guess.** That a pause just before had made the election timeout long.
