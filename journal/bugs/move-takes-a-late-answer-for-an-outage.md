# `move` and `hand-over` refused a healthy cluster on a busy host

**Kind:** wrong answer, to an operator. **State:** fixed. **Found by:** `TestAnOlderFileRevivesNoSeatThatHasMoved`, on cores that were withheld in bursts.

**How it showed.** With every server up, `tollgate move` of a leading replica, and `tollgate hand-over`, said "no such replica of this shard is answering, up to date and not drained: see tollgate status".
On five such cores beside other tests, that was 8 of 20 moves and 6 of 20 handovers. In a calmer minute it was 1 of 19, and none of 19. Most tests had come to repeat these commands, and so hid it. That test and `TestCommands` give them once.

**Cause.** A leader hands over only to a replica whose last answer came in time, which is right. But the commands asked once, so one late answer was the verdict.
By reading, the act itself makes that likelier on a slow disk: its record is synced on the replica's goroutine, just before the successor is chosen.
`move` also judged the shard by one look, which can fall between two leaders.

**Fix.** Both ask again for 5 s, and at least four times, while the refusal is one that can pass by itself: the leader has no successor just now, the lead has moved, or a replica is electing or catching up.
A call whose outcome is unknown is not repeated. `machine spread` and `machine remove` waited already, and a drained leader goes on trying by itself.

`TestCommands` then failed once more: the leader stood still for 844 ms, the others elected the very server that had been named, and `hand-over` said that the old one "does not lead". It now names the new leader, if the server led when the command began.
The sync is still on the replica's goroutine.

**Test.** `TestAMoveOutlastsAMomentInWhichTheLeadCannotBePassedOn`, `TestALeadThatMovesByItselfDuringAHandoverIsNoRefusal` and `TestARefusalThatLastsIsGivenAndOneInDoubtIsNotRepeated`.

**Cost.** If no replica can take over for good, the refusal comes 5 s later.
