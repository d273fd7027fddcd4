# After a restore, a lost capture whose time has run out is called aborted

**Kind:** wrong answer after a restore, and a misleading document. **State:** open. **Found by:** a tester of the operator's tools.

**How it showed.** An authorisation was open in the backup, and was captured afterwards. Its deadline passed before the restored cluster was activated. Step 6 had the payee repeat the capture, which was answered aborted, `timed_out`.
Nothing said how to get that money. With a backup that is two days old, this is every authorisation of a day in it.

**Cause.** Deadlines count the time for which a shard has no leader, and so the time since the backup. Step 6 said, with no condition, that an authorisation which was open in the backup is open again.

**What was promised.** Step 6 was untrue. But the same page has always said that everything after the backup is lost, even what was told "committed", and that a payment that was open at the backup is decided afresh and will mostly time out.
P4 covers the loss of a minority, P110 the outcomes that the backup has, and P111 the ids that it lacks. This id is in the backup, with no outcome. Its deadline has truly passed (P34), and P64 requires that it then ends.

**What was done.** It is no fix, since no behaviour changed: such a capture still cannot be repeated, and its id reads as aborted though its receipt says committed. [The page](../../docs/deployment.md#restore) now says so, and has the missing step:
the payer pays the captured amount under a new id, before the lost payments that spent it. The same goes for a payment that was pending in the backup.

**Test.** `TestALostCaptureWhoseTimeHasRunOutIsMadeGoodByANewPayment` pins the time-out, follows the step, and arrives at the lost cluster's balances. It passes on the earlier code too, since only the page changed.
`TestACaptureThatARestoreLosesIsNotCalledAborted` shows the bug, and is expected to fail.

**Why it is open.** The backup is the same whether or not the capture came, so no answer is true in both cases but one that says nothing. These were dropped, on paper:

- Stopping these deadlines until the gap is closed. The backup cannot tell which were captured. So a payee could take one that had truly timed out, days after the time to which the payer consented, and after the payer was told "aborted". That breaks P64, and the holds would abort lost payments that had spent the freed money.
- Answering `lost` for them. That leaves in doubt, for good, every one that nobody captured, and moves no money either.

**Cost.** None. The new payment needs the payer's yes. Without it, the payee has only its receipt, as for any payment that a restore loses.
