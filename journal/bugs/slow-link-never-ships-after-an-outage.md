# A slow link never shipped a log again after an outage

**Kind:** hang. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** After a minute's outage, a link of 1 Mbit/s had 2 MB to ship. The same upload timed out again and again.

**Cause.** Each call had ten seconds and one more for each megabyte, however well it was going.

**Fix.** A call ends only when no byte has moved for the timeout. One that waits for its turn goes on waiting while others move.

**Test.** `TestASlowLinkEndsNoCall`.

**Cost.** An upload looks silent while the kernel's buffers drain, so it has a further second for each 32 kB that it has handed over, up to 4 MB. A large upload that stalls is therefore given up after 138 s. A slower link [needs a second attempt](shared-slow-link-never-ships.md).
