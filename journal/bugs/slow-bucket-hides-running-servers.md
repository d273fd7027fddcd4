# `recover` replaced a running cluster if it could not watch its bucket

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** The doors turned the operator away, and the bucket of 16 shards was 150 ms off. `recover` said "1. Done" while the old cluster confirmed a payment every 200 ms.

**Cause.** The watch for arriving logs had 10 s, and its error was dropped. [The survey of all places](../one-life.md) lifted the limit, which cured that case. But a watch that failed still counted as silence, and so did a failed last look after the marks. One refused request was enough to replace a running cluster, or to lose its last log.

**Fix.** `Restore.checkWatched` judges both. If a place has answered and then fails, the restore stops, unless `--stopped` is given. In the place that is restored from, nothing excuses a failure, and the first question has no limit but silence. A place that failed its first question, and answers when it is to be marked, is watched first.

We first tested only that the restore fails. That passed without the fix, since the test's servers ignored their mark. It now demands that none is left, which showed that last case.

A reader also saw that the error of a second listing of bases was dropped, so that an earlier cluster was watched and marked. That listing no longer exists, and the tests below fail every one that does.

**Test.** `TestNoFailedRequestHidesRunningServers` and `TestNoFailedRequestChangesWhatIsRestored` fail each request of a restore in turn.

**Cost.** A takeover from a mirror needs `--stopped` if the first place fails half way. An old place that never answers still counts as lost if every door refuses connections.
