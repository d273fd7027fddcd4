# One 503 from the store ended a recovery

**Kind:** hang. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** With one request in 200 answered by `503 SlowDown`, ten attempts of `recover` all failed, and `backup verify` failed a sound place.

**Cause.** The S3 client's repeats were switched off, so that no upload would use a name twice. Nothing repeated reads in their stead.

**Fix.** `Place.Repeat` tries again, with growing pauses, until a bucket has been failing for its timeout. It stops at once at a refusal, or at a missing or damaged object. Every listing uses it, and so does every read, upload and removal of a backup's object. An upload takes a fresh name each time. One that seemed to fail may have arrived, so a plan now counts each shard of a set once.

**Test.** `TestARequestThatFailsOnceIsRepeated` and `TestASetWhoseUploadsArrivedTwiceHasEachShardOnce`.

**Tried and dropped.** On paper: a second client with the library's repeats. Those do not cover an answer that breaks off, or a proxy's 404.

**Cost.** A command takes up to ten seconds to say that a bucket is down.
