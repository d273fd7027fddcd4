# A stopped link started again at the next election, and told "committed" for credits that were never posted

**Kind:** lost data (P2, P5, P39). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A shard accepted the loss of ten payments to another, and the link stopped. Terminals went on paying, and the shard's servers were restarted in turn. The alarm was gone, and ten new payments were told as committed, with a debit and no credit.

**Cause.** A link's cursors were only counts. The shard gave its lost messages' numbers to new ones, and once its outbox had outgrown the other's cursor, that cursor passed for an acknowledgement of them. Only the leader's memory stood in the way, and only if it had seen the cursor in time.

**Fix.** Both ends keep a running checksum of the link's messages. An acknowledgement counts only if its checksum is the sender's at that number, and a message is applied only if the checksum before it is the receiver's. So no election or race can join two histories. A leader that has stopped a link asks the other end again each second. That tells the other's leader, and starts the link again if the true disks come back. Both refuse new payments that need the link, which would otherwise take the payer's money and never end.

**What it does not cover.** A payment that is decided between a leader's start and its first word from the other shard keeps its debit, and is never told as committed. [Only a restore ends it](accepted-loss-needs-a-restore.md).

**Test.** `TestALinkIsNotFooledByNumbersThatAreGivenAgain`, which has the race and an election, and `TestTheSoundEndOfAStoppedLinkTakesNoPaymentThatNeedsIt`.

**Tried and dropped.** On paper: logging the stop. That leaves the race, and the sound shard would keep it after the other's true disks had come back. And having each new leader wait for the other's cursor, which would delay payments after every election.

**Cost.** Two checksums in each of a link's packets and in its cursors' row, up to 20 bytes, and a hash of each message at both ends. The speed was not measured. While a link is stopped, each end logs a few entries a second.
