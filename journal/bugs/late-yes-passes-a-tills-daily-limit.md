# A till's late yes passed its daily limit

**Kind:** security. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A till proposed 500.00 with `vote_later`, was confined to 10.00 a day, and then said yes. It committed. By reading, a till could also use its limit for one payment twice: as a signer, and in a yes for the proposer.

**Cause.** The coordinator left daily limits to the account's shard, which had held the debit before there was one. It judged each of a till's two yeses alone.

**Fix.** From version 3 such a payment keeps its proposer's daily limit, and the account's shard counts it under that. The proposer's yes is refused if its limit is now tighter. A yes for the proposer is judged together with the voter's own debits.

**Test.** The story `tills-limits`.

**Tried and dropped.** On paper: having the account's shard report what it had counted. The yes may come before that answer.

**Cost.** If such a payment is open at the upgrade, and its till has a daily limit, another terminal must say the yes.
