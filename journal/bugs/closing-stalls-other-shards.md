# Closing a busy account stopped other shards for seconds

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** 300,000 payments to one merchant waited for their voters, and an operator closed its account. Their coordinator stood still for 2 to 3 s, and lost its leaders.

**Cause.** The entry that brought `Closing` aborted them all.

**Fix.** A coordinator keeps the closings that it has yet to answer in its replicated state. Each entry deals with 1,024 of their payments, oldest first, and `Cleared` is sent when none is left.
The leader logs entries meanwhile, as it does for overdue payments. At first they were aborted. [Now their credits are prepared](abort-shows-a-closing-early.md).

**Test.** `TestAClosingPreparesItsPaymentsInSlices`, in which one replica restarts after every entry.

**Cost.** The rules and the coordinator's row changed. Such a closing is confirmed only when the last slice is done. An entry that brings a closing still looks at every open payment once.
