# Order numbers and reports

A till that lost its id could pay twice, and finding an order meant reading every statement. [The rules](../docs/rules.md#paying-once) and [the API](../docs/api.md#accounts) say what is promised now.

**The first credit's shard keeps what is paid once.** An id derived from the reference would expire within the hour, and its anchor changes if the customer uses another account. The payee does not change.
The row is claimed when that leg is prepared, so such a payment never [skips its prepare](skipping-prepares.md). It is keyed by the proposer's member, or a stranger could use up a shop's numbers for a cent each.
Later claims delete the rows whose time is over.

**A look-up is a feed that is narrowed,** so it has the feed's cursors, privacy and splits. A row for each reference would have cost a random write. Now each costs 8 bytes in its block's row, again in its span's, and then an entry in its segment.
Its time grows with the number of segments, at one page of an index each. Dates bound that. I left out an index over segments.

With 10,000,000 payments that each had a reference, on 4 shards of one replica that shared 4 cores of a busy machine, 100 look-ups by the payee took:

| History | Median | 90% | Slowest |
|---|---|---|---|
| None sealed | 13 ms | 22 ms | 69 ms, which was the first |
| Nearly all in 9 segments, on local disks | 4.7 ms | 7.1 ms | 10 ms |

**The client works out a report,** from the list of accounts and the feed since the period began. Storing balances at a close would write every account, and gross amounts would cost every payment.
The price is that an old period's report reads all that came after it.
