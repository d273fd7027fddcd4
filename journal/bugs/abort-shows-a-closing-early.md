# An abort showed an account as closing, and a later payment credited it

**Kind:** wrong answer (minor). **State:** fixed. **Found by:** a tester of the fix for [credit-after-a-read-showed-closing](credit-after-a-read-showed-closing.md), by reading.

**How it showed.** In a script. An account was set to close, and one shard had not heard yet. A payment to it was aborted as `account_closed`. A later one, on that shard, credited it.
The closing was not yet confirmed, and the account closes only once that credit has arrived and been paid out, so no money was lost.

**Cause.** Each shard stopped crediting the account when it heard of the closing. Reads and changes wait until all have heard, but an outcome is told at once.

**Fix.** A closing comes into force at one moment, when the last shard has answered. Until then the account's shard prepares credits as before. A coordinator that hears of a closing no longer
aborts the payments that count on the account. It has their credits prepared, and those requests precede its answer on the link. So only the account's shard says `account_closed`, and only when no other can credit it.

**Test.** `TestNoCreditCommitsAfterAnAbortHasShownTheAccountAsClosing`, `TestNoCreditCommitsAfterAnotherShardHasAbortedOneForTheClosing` and `TestAClosingPreparesItsPaymentsInSlices`.
[The model](../../spec/closing.pml) fails without either half. The simulator has the rule too, and catches the planted bug `closing-refuses-too-soon`.

**Tried and dropped.** The first half alone, with which the second test still failed.
On paper: holding the outcome back until every shard has heard. A payment whose own shards are sound would then get no answer while another is down, which breaks Termination.
Having a coordinator wait for those payments: anyone could then hold a closing, and every read of the account, for the longest vote timeout, which is 5 minutes.
And aborting them for some other reason, which would not be the true one.

**Cost.** The rules changed, and no format. If a shard fails just as a closing begins, credits go on arriving until it is back. The closing is unconfirmed for that long, as it was.
A payment that was open when the closing began can now commit, and the account closes only when it has ended. It takes a prepare, and so a place in the room of the account's shard, and aborts as `overloaded` if there is none.
