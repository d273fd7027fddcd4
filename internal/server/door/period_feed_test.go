package door

import (
	"encoding/base64"
	"testing"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A follower asks again at once, so it would spin if an empty page came at once.
func TestAFollowerAtTheEndOfAPeriodIsKeptWaiting(t *testing.T) {
	r := newRig(t)
	// Period 1, with every shard's place and end at zero.
	shards := r.door.Topology.Shards()
	cursor := make([]byte, 2*shards+3)
	cursor[0] = 2
	cursor[shards+2] = 1

	began := time.Now()
	page := must(r.clearing(alice).Feed(t.Context(), &pb.FeedRequest{Cursor: base64.RawURLEncoding.EncodeToString(cursor), Wait: true}))
	if took := time.Since(began); took < time.Second || page.More || len(page.Postings) > 0 {
		t.Errorf("after %v, the page is %v", took, page)
	}
}
