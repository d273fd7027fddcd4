# A vouch for an old disk loses payments

**Kind:** lost data (P4, P20). **State:** partly fixed: a true disk that returns stops the shard. **Found by:** a reader of the manual's limits.

**How it showed.** In one shard of three servers, A and B confirmed a payment. A died, B booted from an older copy of its disk, and an operator vouched for it. B and C served without the payment. [A last record that has decayed to zeros](vouch-for-a-damaged-last-record.md) is such a copy, though no operator can know that.

**Cause.** Only A could show that the disk is old. Witnesses in reach would, and the vouch is then refused. They do not if B's whole site went back while A's is down, since the one that is left may have been away.

**Fix.** When A returns, [it keeps its log and the shard stops](../evidence.md). Before, its log was overwritten.

**What is left.** Until then the shard serves without the payment.

**Proof that this must be left.** Assume that (1) a true vouch lets a majority go on while the rest are out of reach, and (2) a server acts only on its disk, its memory and its messages.
Let every voter that knows of the payment be out of reach or have gone back, and let the place of the backups lack it. Those in reach then hold exactly what they would if the others had died at the moment of the copy.
In that run the vouch is true, and by (1) they go on. By (2) they do in this one.

**Test.** `TestATrueDiskKeepsItsLogAndStopsAShardThatLacksIt`. [Its script](../../internal/lab/bugs/README.md) shows what is left, and is expected to fail.

**Cost.** None.

**A second attempt on the proof,** on paper. It holds. A link may show the loss sooner, but not of a payment within one shard. The vouch could wait for the place, and a false one would still lose what was never shipped.
