package past_test

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Account 3's owner has one posting in about 20,000.
func TestAFeedReadsRowsInProportionToItsPostings(t *testing.T) {
	const rounds = 8
	l, quiet := newLongLife(t), domain.Terminal(2, 1)
	l.shard.Limits.SegmentRows = 1e9
	for range rounds {
		l.transfers(10_000, 2)
		l.transfers(1, 3)
		l.shard = shard.Load(0, l.shard.Topology, l.disk)
	}
	var want, got []uint64
	for _, p := range l.postings() {
		if p.Owner == quiet.Member() {
			want = append(want, p.Number)
		}
	}
	clear(l.disk.reads)
	request := &call.Feed{Limit: 3}
	for more := true; more; {
		page := l.page(quiet, request, l.shard.Ledger.Recent().Count)
		for _, p := range page.Postings {
			got = append(got, p.Number)
		}
		request.Cursor = page.Cursor
		more = page.More
	}
	if !slices.Equal(got, want) || len(want) != rounds {
		t.Errorf("the feed has the postings %v, want %v", got, want)
	}
	reads := 0
	for _, n := range l.disk.reads {
		reads += n
	}
	if most := 4*rounds + 64; reads > most { // the last span has no row yet, so each of its blocks is read
		t.Errorf("%d rows were read, want at most %d", reads, most)
	}
}
