# A restore took lists of the revoked for whole when they were not

**Kind:** security. **State:** fixed. **Found by:** a tester of the fix for revoked-keys-return-after-restore.

**How it showed.** A till was revoked, and its cluster's disks were lost. The restored cluster rightly kept it out, for want of a list.
That one was replaced in turn, and the third served the till without anyone having said that the revocations were known.
So did a first restore, of a shard with one disk lost, one gone back, and a third server that had been down.

**Cause.** `init --restore` took the revocations for known if it found the lists of a majority of some shard.
It did not ask whether those servers had themselves been waiting for a list, and a restore is just when a majority proves nothing.

**Fix.** A server marks its list as complete unless its shard keeps earlier terminals out. `init` lets them in by itself only if every server of some shard has such a list.

**Test.** `TestASecondRestoreKeepsOutThoseWhomTheFirstDid`, `TestASecondRestoreLetsInThoseWhomTheFirstDid` and `TestAMajorityOfListsIsNotTakenForWhole`.

**Tried and dropped.** On paper, recording in the cluster's folder which activation let them in. The folder does not know when the same servers have been restored again.

**Cost.** A line in each server's list. If every shard has lost a disk, a cluster on one machine needs `activate --revoked`, as any other does.
A revocation that did not go through the folder needs [the register](revocation-lost-with-its-disks.md) if every disk that had it is lost or has gone back.
