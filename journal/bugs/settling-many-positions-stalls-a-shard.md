# Every settlement stops a shard for up to ten seconds, once many members have been paid in several currencies

**Kind:** hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P309, P7.
**Takes:** plain use: 2.5 million pairs of owner and currency on one shard, such as 250,000 members with ten currencies.

**How it showed.** Expected: "payments do not wait" for settling.
Got: a bystander's payments and timeouts are 7 to 11 s late, and leaders are deposed. **An empty period is worse than the first,** and the first after a split took 13 s. closing-a-period-deposes-its-leader left this at half a second, for a tenth as many pairs.

**Cause.** one entry does it all. `totals` (internal/shard/ledger/periods.go:77) lists what each pair has gained since its accounts were opened. `SettlePeriod` (:114) sorts that, reads the last totals, and sorts both. So the work grows with every pair that was ever paid. The totals are one row, which a child's log takes as one entry: a `grow` took 30 s, with repeated elections.

**A fix to try:** add postings to the open period's totals as they are made, in pages, or settle in slices.
**Also:** `forgetSweptGains` and `Disinherit` (sweep.go:110, 132).

**Test.** [Its script](../../internal/lab/bugs/testdata/settling-many-positions-stalls-a-shard/run) is expected to fail. Its finder saw it in 3 of 3. The control, with one owner, passed 2 of 2.
