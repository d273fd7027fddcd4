# A server that started with an old ca.pem trusted a revoked server again

Lead L18.

**Kind:** security. **State:** partly fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Server 1 was revoked while server 3 was down. Server 3 came back with its old file, as it would from an old disk, and took the thief for a peer.

**Cause.** Only a running server had anything to compare a file with.

**Fix.** The authority signs `ca.pem`. Servers show each other theirs before they swap ticket keys, and one takes up, in memory, further withdrawals that its own newest authority has signed.
It can gain no authority that way, and what it has learnt never makes it refuse the operator's file. A server that starts admits no peer or terminal until that first round is over, or for 300 ms.
`tollgate keys` still reports the file, so the operator sees that it is to be copied.

A tester of this fix found two gaps. A server that was out of reach in that first round was not called again for up to 15 minutes: now it is, after 2 s.
And a file from before a rotation began learnt nothing: now the earlier authority signs too, until the servers are renewed. After that, such a server can verify no honest one.

**Still open.** A server that no informed one answers within 300 ms trusts the thief until one does, and for good if its file is from before a rotation that has renewed the others. A client learns nothing.
An old disk looks just as it did before the revocation. Waiting for every other server would let one that is down keep the rest from starting.

**Test.** `TestAServerThatStartsWithAnOldFileLearnsOfARevocation`, `TestOnlyTheAuthoritysWithdrawalsAreLearnt`, `TestAServerLearnsOfARevocationFromOneThatWasOutOfReachAtItsStart`
and `TestAServerWhoseFileIsFromBeforeARotationLearnsOfARevocation`. `TestAServerWithAnOldFileRefusesAThiefThoughNobodyCanTellIt` is expected to fail.

**Tried and dropped.** Neither was built: a copy in the data folder goes back with the disk, and the word of peers alone would let one thief revoke the rest.

**Cost.** A start takes up to 300 ms longer, and all of that while any other server is frozen or out of reach. `ca.pem` has one more line, or two early in a rotation, and the swap between servers a first step. A server that is down is dialled once more every 2 s by each other.
A thief of the authority's key who can reach a peer port can make servers shun each other until a rotation begins. It could already forge any request.
