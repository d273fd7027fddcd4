package shard

import (
	"slices"
	"sort"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// uncounted says which sales may have refunds that version 1 made, and that no total has. A cluster that never ran version 1 has no such row.
//
// As version 4 begins, each shard tells every other when version 1 ended there. That word follows its last such refund down each link.
//
// Invariant (refunds): no recount is answered until every shard has been heard. Otherwise: B commits a refund in version 1,
// and its credit is slow to reach A; A's postings are added up without it; and the sale is refunded again.
type uncounted struct {
	// until is the latest time that the id of such a sale can have.
	until domain.IDTime
	heard []domain.ShardID // itself too

	looked bool // at its acts, since it was loaded
}

var uncountedKey = rows.Globals.Key('1')

func (u *uncounted) Fields(c *codec.Coder) {
	codec.Uint(c, &u.until)
	codec.Uints(c, &u.heard)
}

// versionOfAct tells what version the shard was at, since an operator's act is written once and stays. Opening an account is one.
func (s *Shard) versionOfAct(number uint64) version.Number {
	return s.dirty.VersionOf(rows.Acts.Key(uint64(call.ByOperators), number))
}

// noteVersion1 is called for each entry from version 4.
func (s *Shard) noteVersion1() {
	if !s.uncounted.looked && s.versionOfAct(1) == version.First {
		s.tellEndOfVersion1()
	}
	s.uncounted.looked = true
}

// tellEndOfVersion1 does so once. The first act of a later version came after that end.
func (s *Shard) tellEndOfVersion1() {
	if len(s.uncounted.heard) > 0 {
		return
	}
	end := call.Act{At: s.Now.Wall}
	later := sort.Search(int(s.acts.count[call.ByOperators]), func(i int) bool { return s.versionOfAct(uint64(i+1)) > version.First })
	s.dirty.Get(rows.Acts.Key(uint64(call.ByOperators), uint64(later+1)), &end)
	m := &commit.Version1Ended{Until: s.latestIDAt(end.At)}
	s.tellOthers(m)
	s.hearEndOfVersion1(s.Self, m)
}

func (s *Shard) hearEndOfVersion1(from domain.ShardID, m *commit.Version1Ended) {
	u := &s.uncounted
	u.until = max(u.until, m.Until)
	if !slices.Contains(u.heard, from) {
		u.heard = append(u.heard, from)
	}
	s.dirty.Put(uncountedKey, u)
}

// splitUncounted counts a child as heard if its parent was. If not, the parent's word will come down both links.
func (s *Shard) splitUncounted(parent, child domain.ShardID) {
	if slices.Contains(s.uncounted.heard, parent) {
		s.hearEndOfVersion1(child, new(commit.Version1Ended))
	}
}

func (s *Shard) awaitsEndOfVersion1() bool {
	return len(s.uncounted.heard) > 0 && len(s.uncounted.heard) < s.Topology.Shards()
}

// Uncounted reports whether a payment may have refunds from version 1.
func (s *Shard) Uncounted(sale domain.PaymentID) bool {
	return len(s.uncounted.heard) > 0 && sale.Time <= s.uncounted.until || s.awaitsEndOfVersion1()
}

// DetailOf returns what a payment is and what it waits for.
func (s *Shard) DetailOf(p *commit.Payment, acknowledged func(domain.ShardID) uint64) *domain.PaymentDetail {
	detail := p.Detail(acknowledged)
	detail.FromVersion1 = detail.FromVersion1 || s.Uncounted(p.ID)
	return detail
}

// LeftToHistory returns the answer to a request about a payment that InHistory reports.
func (s *Shard) LeftToHistory(r call.Request) *call.InHistory {
	return &call.InHistory{Uncounted: s.Uncounted(*call.PaymentOf(r))}
}

func (s *Shard) checkRecount(r *call.Statement) *domain.Problem {
	if r.RefundsOf != nil && s.awaitsEndOfVersion1() {
		return domain.Refuse(domain.Unavailable, "refunds from version 1 may still be on their way to shard %d: ask again", s.Self).After(time.Second)
	}
	return nil
}
