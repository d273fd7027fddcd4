# Node did not repeat a vote that a restore had lost

**Kind:** broken promise (minor). **State:** fixed. **Found by:** a tester's lead.

**How it showed.** A voter that had said yes was invited to the same terms again, as it is when a restore has lost its vote. Node sent nothing while it waited for the outcome, or for 10 s after, so the payment could only time out. Go voted again.

**Cause.** Node took a vote that was once logged to stay so.

**Fix.** It remembers the vote, and sends it again without asking the application.

**Test.** "a repeated invitation gets the same vote again" in `sdk/node/test/offline.test.ts`.

**Cost.** One more call for an invitation that crosses its vote, as in Go.
