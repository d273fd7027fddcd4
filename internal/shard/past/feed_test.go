package past_test

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/past"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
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

// A leader charges a short page as one read of history, so it must not look through all of other members' postings.
func TestAShortPageOfAFeedLooksOnlySoFar(t *testing.T) {
	stranger, short := domain.Terminal(9, 1), &call.Feed{Limit: 1}
	l := newLongLife(t)
	for range 12 {
		l.transfers(ledger.BlockSize, 2)
	}
	counted := &countedSegments{}
	reader := past.Reader{Recent: l.shard.Ledger.Recent(), Rows: shard.Unsealed(l.disk), Sealed: l.sealed, Segments: counted}
	_, err := reader.Answer(call.Call{Caller: stranger, Request: short}, &call.InHistory{Through: reader.Recent.Count})
	if err != nil || counted.reads != 4 {
		t.Errorf("%d of %d segments were read, want 4: %v", counted.reads, len(l.sealed), err)
	}

	l = newLongLife(t)
	l.shard.Limits.SegmentRows = 1e9
	postings := domain.AccountRun{First: 100, Count: 17 * ledger.SpanSize, AccountSettings: shardtest.Euros(1, 1)}
	l.second(call.Call{Caller: shardtest.Operator, Request: &call.OpenAccounts{Runs: []domain.AccountRun{postings}}})
	if page := l.page(stranger, short, l.shard.Ledger.Recent().Count); page.Cursor != 16*ledger.SpanSize || !page.More {
		t.Errorf("got %+v, want a page that ends after 16 spans", page)
	}
}

// countedSegments have no posting for anyone.
type countedSegments struct {
	past.Segments
	reads int
}

func (s *countedSegments) Postings(*shard.Segment, domain.MemberID, uint64, func(domain.Posting) bool) error {
	s.reads++
	return nil
}
