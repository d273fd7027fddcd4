# A disk that hung on reads would hang a backup or an audit

**Kind:** hang. **State:** fixed. **Found by:** a reading of the code.

**How it showed.** Against a stand-in server that answered pings and never ended a read, a backup waited for ever.

**Cause.** A sound read of a cut may take very long, so none had a deadline.

**Fix.** The reader already asks each replica for nothing every 2 s, to keep the cut. One that takes 90 s over that is given up, and the next stands in. A read of a segment that is under way gets ten times as long, since it may come from a slow archive. A replica that has passed a cut and lacks it now says so at once, and not after 5 s for each segment.

**Test.** `TestAReplicaWhoseDiskHangsIsGivenUp`.

**Cost.** None.

**A wrong first fix.** The read of nothing was itself given up as hung, which erased the sign before other reads saw it. The test showed that once, under the race detector.
