# After a large settlement, `tollgate backup` crawls or fails

**Kind:** hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P108, P22.
**Takes:** plain use, at an unusual size: a settlement with over 64 MB of totals on one shard. That is 7.5 million pairs of owner and currency, or 4.5 million with long numbers, as here.

**How it showed.** Expected: a backup in 10 to 15 s, as when one member owns the same accounts.
Got: it falls from 70 MB/s to about 1, and had not ended after 70 s, or 230 s at 7.5 million. Once it failed instead, with `unexpected EOF` from all three replicas. A `grow` had not ended after 65 s, and had taken 7 GB more disk.

**Cause.** all totals are one row (internal/shard/ledger/periods.go:43), which never shrinks. `View.Range` (node/store/snapshot.go) opens an iterator for each 256 KB. A profile has three quarters of the time in reading blocks, presumably that row's each time. By reading, the row itself passes a door's 64 MiB (door/holdings.go:17), which closes the connection, and a packet's (transport.go:30), which a child's log needs.

**A fix to try:** keep totals in pages, also those in `periods.closed`.

**Test.** [Its script](../../internal/lab/bugs/testdata/settled-totals-outgrow-a-backup/run) is expected to fail. Its finder saw it in 6 of 6, at both sizes. The control passed 2 of 2.
