# Following a feed

A member reconciles by reading its feed. To learn of a posting soon it had to poll, and each poll went to the leader of every shard, which must put a read in order
with its log. A thousand members that wanted their postings within 100 ms would have made 10,000 calls a second at each leader, nearly all for nothing.

We wanted an idle follower to cost the shards nothing, a posting to arrive in about 100 ms, and every promise about calls to hold as before: an answer within 2 s, nothing for a
revoked terminal, and no queue that a slow reader can fill. Only the last option below was built, so the others' figures are arithmetic.

## Options

**Push postings down the stream.** A replica would keep each follower's cursor and send it what is new. That needs flow control from the client through the door to the replica,
a way to move a subscription when either fails, a check for revocation of its own, and a second way of delivery for JSON, which has no stream. A follower that is far behind
must still page, so there would be two paths, and a seam between them at which a posting could be lost.

**Hold the call at the leader,** as a wait for a lease is held. It is little code, but every idle follower asks every leader about once a second: 1,000 calls a second for
1,000 followers. And a feed covers all shards, so when one answers, the calls that are held at the others are wasted.

**Hold the call at another replica.** The leader must still permit each one, or else nothing bounds them. The waste is the same.

**Wait at the door.** The door asks each shard one question for all its followers: whose are the postings after this number? That is 20 small messages a second from each
door that has followers, shared between the replicas, whether it has one follower or thousands. Only a member that is named reads its feed, by the same call as ever.

## The choice

Followers wait at the door. At first the door polled, so that a replica kept nothing for it. But that is doors times shards times 20 queries a second, and as many answers, with nothing posted: 15,360 for 48 doors and 16 shards.

Now the door subscribes, once, at each leader. An idle feed sends nothing, and a leader makes one report for all doors, at once if it has made none for 50 ms. The leader was chosen over a follower because it applies first, and because doors already tell it
everything afresh after an election or a lost packet, so a subscription needs no renewal. The price is that a leader's goroutine looks at each of its postings once more.

A call that is woken does not go on to read. It may have waited 1.2 s, and a read may take 1.5 s. It is answered with an empty page that says there is more, and the client asks again.
That costs one round trip, and keeps the promise of 2 s with no second kind of deadline.

The reports began as mere hints. But then an idle member's cursor would stand still, and its next posting would cost a search through everything that others had posted meanwhile.
So the door moves cursors too, and a wrong report could skip a posting. The simulator therefore checks every move of a cursor against the true postings.

A leader cannot know how many postings a page from far back will have. For a while it charged by how far the cursor was behind, since a short page could look through as many of other members' postings
as a long one. Then 1,000 readers got only about 400 pages a second. Now an index bounds a page's work by its limit, and it is charged for that. A follower's cursor is near the end, where the leader counts its postings in memory.

A page takes a round of the log, so with 200 postings a page one reader got 29,000 to 52,000 a second, where the peak makes about 100,000. That was the worst gap that [timing every feature](../compare/README.md#the-other-features) found.
A page may now have 4,000. The clients ask for twice what the last one had, since a reader that is behind is charged for what it asks, and a door reads only two long pages at once for a member. On four crowded cores, with two shards,
the Go client went from 29,000 postings a second to 323,000, which is its budget. Each is one run. Statements were left at 200, since a member's default budget allows only 40,000 postings of them a second on a shard.

`go test ./client -run - -bench Follow` times the way from a commit to its follower, and counts the reads that 1,000 idle followers cause.
While doors still polled, in one run of 200 payments, on one shard of a machine with more work than cores, the median was 76 ms and the 99th percentile 153 ms. There was one read for each posting, so the idle followers caused none.
The polling alone explains a median of 25 ms. We have not found where the rest goes. A replica that does not lead may learn late that a quiet shard's last entry is replicated.
