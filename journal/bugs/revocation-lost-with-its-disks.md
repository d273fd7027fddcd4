# A restore forgot a revocation that no disk had any more

**Kind:** security. **State:** partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md). **Found by:** a tester of the fix for revoked-keys-return-after-restore.

**How it showed.** A till was revoked after the backup, by a call that did not go through the cluster's folder. The only disk went back to a copy from before that. The restored cluster served the till.

**Cause.** A restore repeated the revocations in the folder's list and in the servers'. A list that has gone back looks whole, and nothing else knew of the revocation.

**Fix.** A revocation is confirmed only once [a register](../../docs/security.md#the-register-of-the-revoked) outside the cluster has it. The shards apply it first, so an outage of that place delays only the confirmation.
Every server enters what the register lacks, and then its own name. So it comes to have the first release's revocations too, and an empty or wrong place is not taken for one with nobody revoked.
A restored server enters its name only once it is activated. At first it did so at its start, so servers that were restored again made a lost register seem whole.
A restore lets earlier terminals in by itself only if the register has every server's name. Otherwise it needs an operator's word.

**Test.** `TestARevocationOutlastsEveryDiskThatHadIt`, and the others in `internal/server/register_test.go`.

**Tried and dropped.** All on paper:

- Waiting until the log has been shipped. A restore from a folder reads no log, old logs expire, and a cluster with only an archive ships none.
- One list for each server, written again at each change. Reading it needs a request for each object, and old ones must be removed. Names need only a listing.
- Letting terminals in whenever the register is whole. They would repeat their payments before the operator had repeated the lost acts.

**What cannot be fixed.** Take two histories, in one of which a till is revoked just after the disks and the register were copied. Once all have gone back, the histories look the same, and the till must be let in after one and kept out after the other.
Keeping every earlier terminal out for good is safe, and is what `init --new-authority` does.
Servers that are [restored again](revoked-served-until-activation.md), and reach no register, are in that position until their activation. They must let their own folder's operators in to be activated at all.

**Cost.** One write to the place for each revocation, and then one listing by each server. Each also lists it every ten minutes. Payments pay nothing. Whoever can write to the place can have a terminal revoked at the next restore.
