# Backups went into a bare mount point

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** The server that led every shard restarted before the share was mounted. It took new backups into the mount point, and `status` called them two seconds old. A restore from the share had none of 20 later payments. By reading, a revocation could be confirmed there too.

**Cause.** An empty folder was taken for a place that had been emptied.

**Fix.** Every server already entered its name in the register of the revoked, which lies in that place. A folder now counts only if it has the name of another server, on another host if the shard has several. That is checked before and after each log, backup, survey and revocation. Otherwise the place counts as down, so `status` says so, and the replicas keep their logs for it.
Each server looks for its own name every few seconds, so a folder that really was emptied comes back into use by itself.

Servers on one host all find the same mount point, so there each also notes the folder's device and inode in its data folder. It writes nothing to another folder at that address, unless that has the cluster's backups, or a file `NEW` from an operator.
An address that a cluster has never used is taken as it is found, since a folder on the host's own disk is a lawful place.

**Test.** `TestABareMountPointIsNotTakenForThePlaceOfTheBackups` and `TestAClusterOnOneHostTakesNoBackupIntoABareMountPoint`, on real servers. Both try a revocation too.
The outside checker swaps its place for an empty folder, which is just what an unmounted share looks like, so it now makes `NEW` there.

**Tried and dropped.** On paper: having another replica open the first backup, as the archive does. It needs a new message, and after a second restart the leader would believe its private backup.

**Cost.** Two reads of one byte for each write to a folder. A folder at a new address takes nothing until a second server has been restarted with it. On one host, a place that was deleted and made again needs the operator's word.
