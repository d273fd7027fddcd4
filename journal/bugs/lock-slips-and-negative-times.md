# `lock --wait 0s` waited for ever, `lock --json` told of no loss, and a negative time meant the default

**Kind:** other. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `lock --wait 0s` joined the queue with no limit. `lock --json` printed no error when it exited with 5. `pay --vote-timeout -1s` committed, and `lock --ttl -1s` was accepted.

**Cause.** Zero looked the same as a flag that was left out, and the client sends a negative time as zero. An error with an exit code of its own is taken to have been printed.

**Fix.** `--wait 0s` is `--try`. A lost lease is printed as `stale_token`, with `unknown` set, since the command may have had its effect. `makeFlagsStrict` refuses a negative time for every flag. `--ttl 0s` and `--vote-timeout 0s` are refused too, as are a negative `TTL` or `VoteTimeout` in Go, and a misspelt option of a lease in Node.

**Test.** `TestNoTimeInAFlagIsNegative`, `TestATimeOfZeroIsNotTakenForTheDefault`, `TestANegativeTimeIsNotTakenForTheDefault` in `client`, sdk/node/test/slips.test.ts, and the transcripts leases.txt and bad-input.txt.

**Tried and dropped.** Nothing.

**Cost.** A script that gave `--wait 0s` to mean for ever must leave the flag out.
