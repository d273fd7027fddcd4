# A refused move named a live server before the dead one

**Kind:** misleading advice. **State:** fixed. **Found by:** one of twelve runs of `TestAReplicaAndAWitnessMoveUnderLoad`, on busy cores.

**How it showed.** Servers 2 and 5 were dead. A move was rightly refused, but the first line said that server 7 was "catching up".

**Cause.** Server 7 had just been sent a snapshot, so the death of server 5 made it copy [fallbacks](disks-alone-cannot-be-salvaged.md) for a second. The reasons were in the order of the replicas.

**Fix.** Servers that do not answer come first. They are what an operator can mend.

**Test.** `TestARefusalNamesFirstTheServerThatIsDown`.
