package past_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/past"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func (l *longLife) Postings(g *shard.Segment, owner domain.MemberID, after uint64, visit func(domain.Posting) bool) error {
	for number := after + 1; number <= g.Postings; number++ {
		if p, _ := l.Posting(g, number); (owner == 0 || p.Owner == owner) && !visit(p) {
			break
		}
	}
	return nil
}

func (l *longLife) Referenced(g *shard.Segment, owner domain.MemberID, reference string, after uint64, visit func(domain.Posting) bool) error {
	return l.Postings(g, owner, after, func(p domain.Posting) bool { return p.Remittance.Reference() != reference || visit(p) })
}

// The postings are in segments, spans, blocks and memory, and the shard is loaded from its disk again and again.
func TestALookUpByReferenceFindsEachPostingAndReadsFewOthers(t *testing.T) {
	l := newLongLife(t)
	limits := l.shard.Limits
	limits.SegmentRows = 4 * ledger.SpanSize
	var want []domain.PaymentID
	for n := uint64(0); len(l.sealed) == 0 || l.shard.Ledger.Recent().Count < l.sealed[0].Postings+ledger.SpanSize*5/2; {
		var calls []call.Call
		for range 700 {
			n++
			propose, id := l.authorisation(n)
			propose.Request.(*call.Pay).Terms.Remittance = domain.Purpose{Reference: fmt.Sprint("order ", n%499)}.Remittance()
			calls = append(calls, propose, capture(id))
			if n%499 == 7 {
				want = append(want, id, id)
			}
		}
		l.shard.Limits = limits
		l.second(calls...)
		if l.now%(7*time.Second) == 0 {
			l.shard = shard.Load(0, l.shard.Topology, l.disk)
		}
	}
	for caller, want := range map[domain.TerminalID][]domain.PaymentID{payer: want, shardtest.Operator: want, domain.Terminal(2, 1): nil} {
		clear(l.disk.reads)
		reader := past.Reader{Topology: l.shard.Topology, Recent: l.shard.Ledger.Recent(), Rows: l.disk, Sealed: l.sealed, Segments: l}
		var got []domain.PaymentID
		for page := (&domain.Postings{More: true}); page.More; {
			request := &call.Feed{Cursor: page.Cursor, Limit: 7, Search: domain.Search{Reference: "order 7"}}
			answer, err := reader.Answer(call.Call{Caller: caller, Request: request}, &call.InHistory{Through: reader.Recent.Count})
			if err != nil {
				t.Fatal(err)
			}
			page = answer.(*domain.Postings)
			for _, p := range page.Postings {
				got = append(got, p.Payment)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%v found %d postings, and should have found %d", caller, len(got), len(want))
		}
		if read := l.disk.reads[rows.Postings]; !caller.Operator() && read > len(want) {
			t.Errorf("%v read %d pages to find %d postings", caller, read, len(want))
		}
	}
}

// Version 1 kept no index of references, so a look-up reads each of its postings, whoever owns it.
func TestALookUpAmongUnindexedPostingsGivesOnlyTheCallers(t *testing.T) {
	l := newLongLifeAt(t, version.First)
	l.shard.Limits.SegmentRows = 4 * ledger.SpanSize
	const payments = ledger.BlockSize + 1
	var calls []call.Call
	for n := range uint64(payments) {
		c := shardtest.Transfer(payer, n+1, 1, 3, 1)
		pay := c.Request.(*call.Pay)
		pay.ID.Time = domain.IDTime(0).Add(time.Second)
		pay.Terms.Remittance = domain.Purpose{Reference: "order 7"}.Remittance()
		calls = append(calls, c)
	}
	l.second(calls...)
	l.rules = version.This.Newest
	l.second()

	reader := past.Reader{Topology: l.shard.Topology, Recent: l.shard.Ledger.Recent(), Rows: l.disk}
	for member, want := range map[domain.MemberID]int{1: payments, 2: payments, 3: 0} {
		request := &call.Feed{Limit: 2 * payments, Search: domain.Search{Reference: "order 7"}}
		answer, err := reader.Answer(call.Call{Caller: domain.Terminal(member, 1), Request: request}, &call.InHistory{Through: reader.Recent.Count})
		if err != nil {
			t.Fatal(err)
		}
		got := answer.(*domain.Postings).Postings
		if i := slices.IndexFunc(got, func(p domain.Posting) bool { return p.Owner != member }); i >= 0 {
			t.Errorf("member %d was shown %+v", member, got[i])
		} else if len(got) != want {
			t.Errorf("member %d found %d postings, and has %d", member, len(got), want)
		}
	}
}
