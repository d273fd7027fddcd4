# While payments go on, a report or a reading of the feed never ends

**Kind:** hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P143, P49, P367; api "Settlement", "They read the feed ... until now".
**Takes:** plain use: a member with 2,000 payments a second on 8 shards, 20 ms from its door.

**How it showed.** Expected: `settlement report` and `account feed` end once they have caught up, in about a second.
Got: every page says `more`, though its postings are under a second old. After 1,000 pages both still run, and `--timeout` never fires. Now and then one ends by luck.

**Cause.** if any shard was behind, each other is asked for one posting (internal/server/wire/feed.go:142). It has two new ones, so it becomes behind (line 218), and the first is asked for one. The two sets take turns for ever.

**A fix to try:** give every shard a real share of a page. Or let a reader stop at each shard's last posting as of its first page.
**Elsewhere:** Go's `Report`, Node's `report`, and any reconciliation that reads until there is no `more`. An operator's feed has every member's postings.

**Test.** [Its script](../../internal/lab/bugs/testdata/busy-feed-never-reaches-its-end/run) is expected to fail. Its finder saw it in 4 of 4. The control, with payments stopped, passed 2 of 2.
