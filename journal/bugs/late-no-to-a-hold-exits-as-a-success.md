# A no that came too late for an authorisation exited with 0

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the command line.

**How it showed.** One gateway had said yes to an authorisation. `vote ID no --for-member` from another printed `authorised`, and exited with 0. The shop then captured it all.

**Cause.** The commands counted every state that is not final as a success, which is right only for those that want a commit.

**Fix.** A command that wants an abort succeeds only with one. It exits with 1 if the payment is committed or authorised, and with 4 if it is pending, as it may be under `--no-wait`. Without that flag, a terminal's own no now also waits for the outcome.

**Test.** `TestANoThatStopsNothingIsNoSuccess`.

**Cost.** Under `--no-wait`, a no that did count exits with 4 if its abort cannot be told yet.
