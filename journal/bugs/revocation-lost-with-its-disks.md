# A restore forgets a revocation that no disk has any more

**Kind:** security. **State:** open. **Found by:** a tester of the fix for revoked-keys-return-after-restore.

**How it showed.** A till was revoked after the backup, by a call that did not go through the cluster's folder. The only disk went back to a copy from before that. The restored cluster served the till.

**Cause.** A restore repeats the revocations in the folder's list and in the servers'. A list that has gone back looks whole, and nothing else knows of the revocation.

**Fix.** None. If the lists are missing, earlier terminals are [kept out](second-restore-admits-the-revoked.md) until an operator says who was revoked. If they have all gone back, `init` cannot tell.

**Test.** `TestARevocationOutlastsEveryDiskThatHadIt` in `internal/server` is expected to fail.

**Tried and dropped.** On paper, never letting earlier terminals in without `activate --revoked`. The operator would give the same lists, with the same gap.
Also on paper, comparing each disk with its sync marker. That shows a disk that went back under a running machine, but not whom it has forgotten, and a reboot removes the marker.

No full fix is possible. Take two histories, in one of which a till is revoked just after the disks were copied. Once they have gone back, the backup, the folder and every disk are the same in both, and the till must be let in after one and kept out after the other.
Only a further record could tell them apart. The cluster's folder is such a record, and so is the next backup. Keeping every earlier terminal out for good is safe, and is what `init --new-authority` does.

A disk that is only emptied does no such harm. With every disk of a shard of one, and of three, wiped and its server started again, the restored cluster kept the till out.

The same holds, [until their activation](revoked-served-until-activation.md), for servers that are emptied and restored again.

**Cost.** None.
