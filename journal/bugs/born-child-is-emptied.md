# A born shard's last disk was emptied when its parent went back

**Kind:** lost data. **State:** fixed. **Found by:** reading the code.

**How it showed.** The parent's disks went back to before a split, and two of the child's were lost. The cluster file still had the child as unborn. Its last replica set its folder aside, to copy the parent again.

**Cause.** A server took the word of the parent's leader that the child was unborn. The child's own disk gives word of a birth only once it has rejoined.

**Fix.** No replica begins again if its rows or its log have the birth.

**Test.** `TestABornShardsLastDiskIsKeptThoughItsParentGoesBack`.
