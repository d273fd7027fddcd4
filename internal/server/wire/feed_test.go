package wire

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A busy account has all its postings on one shard.
func TestAFeedsPagesAreFullWhenOnlyOneShardHasMore(t *testing.T) {
	const busy, quiet = 10 * domain.MaxPage, 3
	postings := make([]uint64, 16)
	var shards []domain.ShardID
	for shard := range postings {
		postings[shard] = quiet
		shards = append(shards, domain.ShardID(shard))
	}
	postings[5] = busy

	read, pages := 0, 0
	for page := (&pb.PostingPage{More: true}); page.More; pages++ {
		request, problem := feedIn(&pb.FeedRequest{Cursor: page.Cursor}, domain.Unreplicated(len(shards)))
		if problem != nil {
			t.Fatal(problem)
		}
		feed := request.(*Feed)
		var answers []call.Answer
		for _, shard := range shards {
			part := feed.Part(shard, shards).(*call.Feed)
			through := min(part.Cursor+uint64(part.Limit), postings[shard])
			answers = append(answers, &domain.Postings{Shard: shard, Postings: make([]domain.Posting, through-part.Cursor), Cursor: through, More: through < postings[shard]})
		}
		answer, _ := feed.Merge(answers)
		page = answer.(*feedPage).page
		read += len(page.Postings)
	}
	if read != busy+15*quiet || pages > 12 {
		t.Errorf("%d postings took %d pages", read, pages)
	}
}
