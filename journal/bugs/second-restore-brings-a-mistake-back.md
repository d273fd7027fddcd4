# A second restore brought back what the first had undone

**Kind:** money that nobody meant to move. **State:** fixed. **Found by:** a tester who followed the documents, on real processes.

**How it showed.** An account was opened with 9,999,999.00 EUR, and `recover --until` undid that. The new cluster was lost before it had a backup. The next `recover` brought the account back, with no warning.

**Cause.** A cluster with no point of its own fell back on the newest point of the one before it, wherever it had begun itself. After a salvage, that also dropped what the disks had added.
And `--disk` with a folder of an earlier cluster chose that cluster's backups, though the last one's were there.

**Fix.** That point is taken unasked only if the last cluster began there, or never served. Otherwise the command names both choices. `recover` refuses such a folder unless `--cluster-id` names its cluster.

**Test.** `TestASecondRestoreDoesNotBringBackWhatTheFirstUndid` and `TestRecoverSaysWhatIsNextUntilAllIsDone`.
