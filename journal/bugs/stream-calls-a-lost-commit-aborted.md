# The stream called a lost commit aborted

**Kind:** wrong answer (P493). **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A restore lost a capture, and its hold then timed out. `payment status` said `lost`, and the last line of the stream had the state `aborted`.

**Cause.** The stream printed the state alone. An export and `later.jsonl` print the word that allows for the reason.

**Fix.** It prints that word too, and its page lists `lost`.

**Test.** Every test of the stream compares its states with those words. `TestAFollowerWaitsForTheLogsThatItIsToPass` failed without the fix.

**Cost.** None.
