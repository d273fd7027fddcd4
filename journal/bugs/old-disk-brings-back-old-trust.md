# A server that started with an old ca.pem trusted a revoked server again

Lead L18.

**Kind:** security. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Server 1 was revoked while server 3 was down. Server 3 came back with its old file, as it would from an old disk, and took the thief for a peer.

**Cause.** Only a running server had anything to compare a file with.

**Fix.** The authority signs `ca.pem`. Servers show each other theirs before they swap ticket keys, and one takes up further withdrawals that its own newest authority has signed.
It can gain no authority that way, and what it has learnt never makes it refuse the operator's file. A server that starts admits no peer or terminal until that first round is over, or for 300 ms.
`tollgate keys` still reports the file, so the operator sees that it is to be copied.

A tester of this fix found two gaps. A server that was out of reach in that first round was not called again for up to 15 minutes: now it is, after 2 s.
And a file from before a rotation began learnt nothing: now the earlier authority signs too, until the servers are renewed. After that, such a server can verify no honest one.

That still failed open after 300 ms, forgot at each restart, and taught clients nothing. So now:

- A server saves the newest signed file in its data folder, and beside its sync marker. It loses both only if its disk goes back and it reboots.
- After a reboot it is [wary](../../docs/security.md#an-old-capem) until it has heard most replicas of some shard that are not, or all the replicas of one. Each case in which a replica may rejoin meets that, and so does a witness whose shard has a majority.
- Doors give the signed withdrawals to clients that say they know of fewer.

**What cannot be fixed.** A client with an old file that meets only the thief receives the same bytes as it would have from that server before the theft, with the others out of reach. It must connect then, so it connects now.
The same holds for a server that was put back, and hears only thieves and others that were put back too: that is also how a blackout before the theft looks. It takes two machines besides its own.

A client also forgets what it has learnt when its process ends. That is a choice: its folder may be read-only or shared, and is the operator's to write.

**Test.** `TestAServerThatStartsWithAnOldFileLearnsOfARevocation`, `TestOnlyTheAuthoritysWithdrawalsAreLearnt`, `TestAServerLearnsOfARevocationFromOneThatWasOutOfReachAtItsStart`
and `TestAServerWhoseFileIsFromBeforeARotationLearnsOfARevocation`.
Then `TestAServerWithAnOldFileRefusesAThiefThoughNobodyCanTellIt`, `TestAMachineThatWasPutBackHonoursNoTicketOfAThiefs`, `TestAWaryMeshBelievesNoPeerAndTellsNoneAnything`,
`TestServersThatRebootServeAgainThoughOneStaysDown` and `TestAClientWithAnOldFileLearnsOfARevocationFromADoor`.

**Tried and dropped.** All on paper:

- The word of peers alone would let one thief revoke the rest.
- Hearing any two servers. A stolen machine has many servers' keys, but only one replica of each shard.
- No packets at all while wary. A vouch needs the peers' word on the operator, and on whether the disk is old. The price is that a thief can still answer a wary replica's questions falsely, in its own name.

**Cost.** A start takes up to 300 ms longer, and all of that while any other server is frozen or out of reach. `ca.pem` has one more line, or two early in a rotation, and the swap between servers a first step. A server that is down is dialled once more every 2 s by each other, and five times a second by a wary one.
A server calls all the others again when it stops being wary, and must have reached enough of them without a relay.
A thief of the authority's key who can reach a peer port can make servers shun each other until a rotation begins. It could already forge any request.
