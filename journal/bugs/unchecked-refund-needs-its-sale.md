# Before the upgrade from the first release was finished, a refund needed its sale's shard

**Kind:** other promise. **State:** fixed. **Found by:** a reader of the code, as a lead.

**How it showed.** With the sale's shard down, the first release committed a refund. The new program, on the same data, refused it as `unavailable`.

**Cause.** The router looked the sale up, though version 1 checks nothing against it.

**Fix.** It does so only after version 1. A shard that is further on already refuses a refund that has no sale, and the client asks again.

**Test.** `TestARefundNeedsItsSaleOnlyFromVersion2`.

**Cost.** None.
