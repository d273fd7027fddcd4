# A sync marker on a disk could go back with the data

**Kind:** lost data. **State:** fixed. **Found by:** reading the code.

**How it showed.** `--sync-marker` named a folder on the data's volume. The volume went back to a snapshot, with no reboot. The marker agreed with the old data, so the replica voted without rejoining.

**Cause.** Nothing checked that the folder was memory-backed.

**Fix.** On Linux, a folder that is not on tmpfs or ramfs gets only a link to one in `/dev/shm`, which has the markers. If that cannot be made, a marker is believed only by the process that wrote it, and the server logs why.

**Tried and dropped.** Always counting each such start as a reboot: a mere crash then needed every replica. Refusing to start would have stopped servers that run so today.

**Test.** `TestAnOldDiskIsNotProvenByASyncMarkerThatWentBackWithIt`.
