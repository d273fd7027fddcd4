# `changes` took a new cluster's place for a wrong one

**Kind:** wrong answer, to an operator. **State:** fixed. **Found by:** CI, in `TestTheStreamsRecipe`.

**How it showed.** Just after `tollgate up --backups backups`, `tollgate changes --from backups --through now` exited with "backups has no backups that a cluster ships its logs to", and told the operator to name another place.
Run at the moment that `up` says that it is up, on a busy machine, it did so 6 times of 6. So did `--since now`.

We first took the failure for a gap in the stream, since the reconciliation lacked a payment. It was none: the command had failed twice and printed nothing, so the file was empty. The next call began with a `start`, and every later step of that run passed, with the right balances.

**Cause.** A cluster serves before its first backup has reached the place, which took about a second more on that machine. The reader waited if some shards had a backup, but refused if none had.
With `--cluster-id` it likewise refused a cluster that had none yet. With `--since` it said that the logs did not reach back, when they had only not come.

**Fix.** A place that has no cut is one case, whatever the flags. With `--follow` or `--through` the reader waits for it, and says why. A cluster ships a log each second, even before its first backup.
So the wait has no limit once any log has come, and a place with none after 30 s is refused as before. A `--since` is refused only once there is a cut, and that is too late for it.

Having `up` wait for the first backups was the other option. It would have mended the recipe, and not a reader that is started beside real servers.

**Test.** `TestAReaderThatIsEarlyWaitsForTheFirstBackups`, whose three cases failed before. `TestAPlaceWithoutBackupsIsRefused` still demands the refusal, now on a false clock. The same commands on real servers passed 5 times of 5.

**Cost.** With `--follow` or `--through`, a folder or bucket that exists and is the wrong one is named at once, but the command fails only after 30 s.
A `--since now` that comes before a shard has begun its first backup is still refused, since no cut is that early.
