# A payment to an account that had been reopened was aborted as closed

**Kind:** wrong answer (minor). **State:** fixed. **Found by:** a tester of the core.

**How it showed.** Two shards were cut apart. An account was set to close, and was reopened 100 ms later, which was confirmed. A payment to it was then proposed on the other shard, and aborted as `account_closed` when the cut healed.

**Cause.** A shard that heard of a closing aborted the open payments that counted on the account, as it [no longer does](abort-shows-a-closing-early.md). [Answers waited for that](credit-after-a-read-showed-closing.md) only if they showed it as closing.

**Fix.** No answer shows the account until every shard has heard of its closings.

**Test.** `TestAReopeningIsConfirmedOnlyWhenEveryShardHasHeardOfTheClosing`.

The first case now ends at the reopening, which is in doubt for as long as the cut lasts.

**Tried and dropped.** Nothing.

**Cost.** If a shard fails just as a closing begins, reopening the account takes effect, but no longer makes it readable before that shard is back.
