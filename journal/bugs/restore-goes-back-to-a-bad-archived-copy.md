# A restore went back to an archived copy that had been replaced as bad

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the operators' tools.

**How it showed.** A copy decayed after a backup, and the servers replaced it. A cluster that was restored from that backup could not answer for the segment's payments.

**Cause.** The backup's rows name the copies of their time, and a restore leaves a segment to the archive by its copies' names and sizes. No replica knew of the sound object beside the bad one.

**Fix.** A replica that has no file of a segment, and finds no logged copy sound, lists the other objects that are named for that segment. It takes one whose rows have the chain's hash, and mends the archive from that. A failed read starts this at once.

**Test.** `TestASoundCopyThatTheLogDoesNotNameMendsThoseThatItDoes` and `TestACopysTwinsAreTheOtherUploadsOfItsSegment`.

**Tried and dropped.** On paper: reading the copies in the restore. History may be hundreds of terabytes, and all that follows a bad segment would have to be copied to the servers.

**Cost.** Servers must be allowed to list the archive. The first call that needs such a segment is `unavailable`. They look only among the uploads of the cluster that made the bad copy. If that has no sound one, the operator takes the segment from the backup, as the runbook says.
