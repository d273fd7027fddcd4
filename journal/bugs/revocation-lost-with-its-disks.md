# A restore forgets a revocation that no disk has any more

**Kind:** security. **State:** open. **Found by:** a tester of the fix for revoked-keys-return-after-restore.

**How it showed.** A till was revoked after the backup, by a call that did not go through the cluster's folder. The only disk went back to a copy from before that. The restored cluster served the till.

**Cause.** A restore repeats the revocations in the folder's list and in the servers'. A list that has gone back looks whole, and nothing else knows of the revocation.

**Fix.** None. If the lists are missing, earlier terminals are [kept out](second-restore-admits-the-revoked.md) until an operator says who was revoked. If they have all gone back, `init` cannot tell.

**Test.** `TestARevocationOutlastsEveryDiskThatHadIt` in `internal/server` is expected to fail.

**Tried and dropped.** On paper, never letting earlier terminals in without `activate --revoked`. The operator would give the same lists, with the same gap.

**Cost.** None.
