# A shard needed all its replicas while the file that adds witnesses was on its way

**Kind:** hang (P147). **State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** The file of `spread --add-witnesses` had reached one replica when another died. The shard had no leader until the file reached the rest.

**Cause.** That replica [took the witnesses up](spread-to-six-machines-gives-no-witnesses.md) at once, though they had not heard of the shard.

**Fix.** A running server follows such a file only once every server in reach has it, or one has followed it. Those in reach must include most of the shard's replicas and witnesses: a tester found that a server which was cut off waited for nobody. Until then it names those that lack it. That is the same as the file coming later, so no quorum changes.

A server that restarts with such a file waits too, if its sync marker shows that it has not followed it. After a reboot it follows at once, since its disk may be from before witnesses that are in use. Until the file reaches the rest, its shard then needs all its replicas, as it does for that rejoin.

**Test.** `TestAShardOutlivesAServerWhileOnlyOneHasTheFileThatAddsWitnesses`, `TestAServerThatReachesNoOtherReplicaDoesNotTakeUpTheFirstWitnesses` and `TestAShardOutlivesAServerThoughAnotherHasRestartedWithTheFileThatAddsWitnesses`.

**Cost.** Servers read their files every 2 s, so a death just as they follow it can stop the shard for a few seconds.
