# A listing that was piped into `head` did not say that a shard was left out

**Kind:** wrong answer (P103, P119). **State:** fixed. **Found by:** a tester of the fix for [pay-exits-141-on-closed-pipe](pay-exits-141-on-closed-pipe.md).

**How it showed.** With a shard down, `tollgate payment pending | head -3` printed the other shard's rows and no complaint, in 8 of 12 tries. So did `acts`.

**Cause.** That fix kept quiet about any error that had a closed pipe in it, and the listings join theirs to that one. `status` and `audit` gave the failure to print in place of their verdicts.

**Fix.** Only a closed pipe by itself is not reported. A missing shard, and those verdicts, come first.

**Test.** `TestAMissingShardIsReportedThoughTheReaderHasGone` in `cmd/tollgate`.

**Tried and dropped.** Still joining the two errors. A tester found that listings of a sound cluster then complained of a closed pipe again. `TestAPaymentThatCommitsNeverExitsAsRefused` now has that case.

**Cost.** None.
