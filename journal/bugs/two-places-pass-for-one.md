# With one server on the old place of backups, `status` called a stale point seconds old

**Kind:** wrong answer, and lost data in a disaster. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** The address changed, and one bundle was missed. Two shards shipped to each place, so neither could restore anything new. `status` showed no problem, and an age of 2 s.

**Cause.** A leader checked only that each other shard had some base in its place. Brief leaders had left those.

**Fix.** Each survey looks for a recent log of every other shard. If one is over 15 s behind, the leader's restorable point goes back to the place's newest cut, and stays there. That reaches the alert.

Surveys may be five minutes apart, and see nothing of followers. So each server also reports checksums of its settings. `status` gives a problem to those that differ from most, and no age while such a one leads with another place or other keys.

An id for each place, logged by the shards, lost: it changes the log's format, and a copy of a place would have the same id.

**Test.** `TestASurveyFindsTheShardsWhoseLogsGoElsewhere`, `TestNoPointIsRestorableBeyondAShardThatIsBehind`, `TestAServerWithOtherSettingsForBackupsHasAProblem`, and the seeded `TestWhateverIsCalledSoundIsRestored`.

**Cost.** A survey has one more listing for each other shard. While one shard ships nothing, the others' leaders report it too, until up to 10 s after it is back. The alert's figure can be too young until the next survey. Servers must name a shared folder by one path, and a store by one endpoint.
