# From a sound bucket that takes 120 ms to answer, a feed gives one posting a page, and at 250 ms none

**Kind:** hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P47 and P55: a cursor is good for ever, and dropped history can be read.
**Takes:** plain use: a feed read from dropped segments, in a bucket that is slow or in another region.

**How it showed.** Expected: slower pages.
Got, with default segments of a million rows: 23,627 postings in 6 s at 100 ms a request, 22 at 120 ms, and none at 250 ms ever. Such a member never catches up. The script's smaller segments give 27 in 20 s at 180 ms.

**Cause.** each page opens the segment afresh, with four requests in turn (`answerFar`, internal/node/history/lending.go:166). Past 500 ms, `hurried` ends the page after one posting (internal/shard/past/postings.go:107), though hundreds more have been fetched. Past 1 s it fails, and keeps nothing.

**A fix to try:** keep opened segments between calls, and hurry only before another request.
**Elsewhere,** by reading: look-ups by reference (lookup.go:68). A slow place that does not fail is never left for a faster one.

**Test.** [Its script](../../internal/lab/bugs/testdata/feed-crawls-from-a-distant-archive/run) is expected to fail. Its finder saw it in 3 of 3. The control, 60 ms, passed 2 of 2.
