# A payroll that was saved again while it ran was paid twice

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the commands.

**How it showed.** An editor saved the file during a run, and a second run began. With one shard paused, both paid all 50,000 lines, and both exited with 0.

**Cause.** The lock was on the CSV file's inode, which a save replaces. Each run then stored its own ids over the other's.

**Fix.** The record is only appended to. A run offers a round, reads the file again, and uses whichever offer came first, so runs that overlap send the same ids. One that finds an earlier reservation ended reads the record again before it takes that for unused.
The record, which nothing replaces, is locked too. A symbolic link with no record of its own is refused, since its target may have been paid.

**Test.** `TestRunsThatOverlapSendTheSameIDs`, which takes no lock, in `internal/ops/payroll`. `TestASlipOnTheCommandLineMovesNoMoney` in `cmd/tollgate`.

**Tried and dropped.** On paper: ids that follow from the file's contents, since an id needs a fresh time, and next month's file may be the same. A file for each round, since scripts that keep only `FILE.run` would lose some. Skipping a half-written line, since a record that was copied in part looks the same.

**Cost.** The second release cannot read a new record. A power cut during an append can leave half a line, which is refused until someone removes it. A copy of the file under another name is still another payroll.

**Tried afterwards.** A tester ran 19 payrolls of 1,000 lines 285 times, with kills, interrupts and crashes, and the second release began half of them. Each line was paid once. It found [three bugs with that release's runs](payrolls-of-two-releases-pay-twice.md).
