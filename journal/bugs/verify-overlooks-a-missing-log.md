# `backup verify` said nothing of an older log that was missing

**Kind:** wrong answer, to an operator. **State:** fixed. **Found by:** a tester of the operator's tools, from reading.

**How it showed.** A log from between two backups was deleted. The check passed, and printed only the newest point, though no `--until` could go to the rest of that stretch.

**Cause.** It read every object that it listed, and followed the logs only from the newest backups.

**Fix.** It follows each shard's logs from each backup to the next, even one that was taken by hand, which the first fix missed, and prints every stretch that they do not cover. `--json` has them as `holes`.

**Why it does not fail.** An outage of the place leaves the same objects, and so does deleting a damaged log, as the manual advises. The check would then fail for `keep_for`, with nothing to mend.

**Test.** `TestACheckNamesTheTimesThatAMissingLogLeavesOut`.

**Cost.** It lists the older logs twice.
