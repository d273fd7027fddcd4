# The follower of a feed with a hot account falls ever further behind

**Kind:** promise. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P654, "a reader gets pages as long as its line allows"; `Follow`; the brief's hot accounts.
**Takes:** plain use: a bank's customers pay one of its accounts 3,000 times a second, on 16 shards. It follows its feed from 20 ms away.

**How it showed.** Expected: it keeps up, as it does with as many postings over 500 accounts.
Got: that account is 10 to 13 s behind after 30 s. Pages have about 160 postings, where 4,000 are allowed. The other shards are current, which hides the lag.

**Cause.** the hot shard shares a page equally with each quiet one that is two postings behind (internal/server/wire/feed.go:146). They leave their shares unused. The next limit is twice what the page had (client/accounts.go:188), so it never grows.

**A fix to try:** double the limit that was asked for, while a page says `more` and is quick. Share a page by how far behind each shard is.
**Elsewhere:** Node's `limitAfter` (client.ts:822); an operator's feed with a fee account. Mending only the limit leaves busy-feed-never-reaches-its-end.

**Test.** [Its script](../../internal/lab/bugs/testdata/follower-of-a-hot-account-falls-behind/run) is expected to fail. Its finder saw it in 3 of 3. The control passed 2 of 2.
