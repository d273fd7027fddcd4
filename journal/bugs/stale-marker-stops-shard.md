# A stale sync marker condemned good disks

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A restored cluster was emptied and restored again, with no reboot, and never started. And two servers that had started with their volumes unmounted went on refusing when the true disks were put back.

**Cause.** Any marker with a higher serial than the disk's proved the disk old, even if it was of an earlier format, or of an empty folder that never took part.

**Fix.** The marker also has the serial of the last sync that was made outside a rejoin, and only that proves a loss. Each format or restore gives the log a random number, which the marker has too.
A disk that is newly formatted under another's marker still counts as lost, unless *all* the shard's disks are new.

**Test.** `TestStaleMarker…` on real processes; `TestTrueDisksThatComeBackAreNotLost` and `TestAShardThatIsFormattedAgainStartsWithoutAReboot`. `TestFormattingMostOfAShardDoesNotMakeItForget` and `TestCopiesOfNewlyFormattedDisksAreOld` pin what must still be refused.

**Tried and dropped.** Ignoring any marker of another format, on paper: two servers that are formatted by mistake would then outvote the third.

**Cost.** Ten bytes in each record of the log, and sixteen in the marker. Emptying and formatting *every* server of a shard now starts it afresh at once. Before, it did so only with a reboot.
