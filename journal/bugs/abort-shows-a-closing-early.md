# An abort showed an account as closing, and a later payment credited it

**Kind:** wrong answer (minor). **State:** open. **Found by:** a tester of the fix for [credit-after-a-read-showed-closing](credit-after-a-read-showed-closing.md), by reading.

**How it showed.** In a script. An account was set to close, and one shard had not heard yet. A payment to it was aborted as `account_closed`. A later one, on that shard, credited it.
The closing was not yet confirmed, and the account closes only once that credit has arrived and been paid out, so no money is lost.

**Cause.** Each shard stops crediting the account when it hears of the closing. Reads and changes wait until all have heard, but an outcome is told at once.

**Fix.** None. One is possible, and there was no time to make and check it: the account's shard would take credits until every shard has answered, and a coordinator that hears of
a closing would prepare the credits that it had counted on, in place of aborting their payments. That changes the commit protocol and its model.

**Tried and dropped.** The first half alone. The first test below then passed, and the second still failed. A closing would also stop no credit while any shard is down.
On paper: holding the outcome back until every shard has heard. A payment whose own shards are sound would then get no answer while another is down, which breaks Termination.
And having a coordinator wait for those payments: anyone could then hold a closing, and every read of the account, for the longest vote timeout, which is 5 minutes.

**Test.** `TestNoCreditCommitsAfterAnAbortHasShownTheAccountAsClosing` and `TestNoCreditCommitsAfterAnotherShardHasAbortedOneForTheClosing` are expected to fail.

**Cost.** None.
