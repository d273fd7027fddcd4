# `stored_per_member` did not count values on accounts

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** With the limit at 10, a bank that was a delegate of 50 accounts stored 100 values of 4 KiB.

**Cause.** Rows on accounts were left out, since only operators open accounts. But one bank may use millions of them.

**Fix.** A value on an account counts against the member that last wrote it, which its row now names. Charging the owner would let a delegate use up the owner's room. An account's declaration counts against its owner, as a name's does.

**Test.** `TestValuesOnAccountsCountAsStored` and `TestAValueOnAnAccountCountsAgainstItsLastWriter` in `internal/shard`.

**Cost.** A value's row has one more field. A member that keeps values on over 100,000 accounts of one shard needs a higher limit. A delegate that has been removed gets its room back only when the owner overwrites or deletes its values.
