package past

import (
	"cmp"
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const (
	// One page searches for postings in its range through no more than these, and maxSegments.
	maxSeekSteps = 1 << 16
	maxSeekRows  = 1024
	// walkFirst is how many postings outside the range are followed before any segment is searched.
	// Otherwise an account that is seldom used would be looked for in every segment since it last was.
	walkFirst = 8
)

// A statement is a page that is being filled with an account's postings, from the cursor back.
//
// Invariant: none that is in the range, and is after the cursor, has been left out. So any replica can go on from there.
type statement struct {
	domain.Postings
	account     domain.AccountID
	from, until domain.WallTime
	refundsOf   *domain.PaymentID
	metSale     bool

	missed   int    // how many postings in a row were not wanted
	segments int    // how many have been searched
	searched uint64 // the last of those
}

// mayWant reports whether any date between two bounds is in the range.
func (s *statement) mayWant(earliest, latest domain.WallTime) bool {
	return earliest < s.until && latest >= s.from
}

func (r *Reader) statement(request *call.Statement, last uint64, life domain.Generation) (call.Answer, error) {
	s := &statement{account: request.Account, from: cmp.Or(request.From, math.MinInt64), until: cmp.Or(request.Until, math.MaxInt64)}
	s.Shard = r.Shard
	s.refundsOf = request.RefundsOf
	_, from := domain.SplitCursor(request.Cursor)
	s.Cursor = cmp.Or(from, last)
	if s.Cursor > last {
		return notItsCursor(request.Account), nil
	}
	for steps := 0; s.Cursor != 0 && !s.metSale && len(s.Postings.Postings) < request.Limit; steps++ {
		searchedEnough := steps >= maxSeekSteps || r.rowsRead >= maxSeekRows || s.segments >= maxSegments
		if (s.missed > 0 || s.refundsOf != nil) && searchedEnough || steps > 0 && r.hurried() {
			break
		}
		skipped, err := r.skip(s)
		if err != nil {
			return nil, err
		}
		if skipped {
			continue
		}
		posting, err := r.posting(s.Cursor)
		if err != nil {
			return nil, err
		}
		if posting.Account != request.Account && request.From == 0 && request.Until == 0 {
			return notItsCursor(request.Account), nil
		}
		maker := r.Lineage.Maker(r.Shard, posting.Number)
		if maker != s.Shard && len(s.Postings.Postings) > 0 { // a page names one shard, and no split changes a posting's
			break
		}
		s.Shard = maker
		s.pass(posting)
	}
	s.More = s.Cursor != 0
	if s.More {
		s.Cursor = domain.CursorAt(life, s.Cursor)
	}
	if request.Reference != "" {
		s.Postings.Postings = slices.DeleteFunc(s.Postings.Postings, func(p domain.Posting) bool {
			return p.Remittance.Purpose().Reference != request.Reference
		})
	}
	return &s.Postings, nil
}

func notItsCursor(account domain.AccountID) call.Answer {
	return domain.Refuse(domain.Malformed, "the cursor is not from a statement of account %d: start again without one", account)
}

// pass moves the cursor past its posting, and takes that if it is wanted. A date that is too old
// does not end the statement: if a clock was set back, an earlier posting has a later date.
func (s *statement) pass(p domain.Posting) {
	switch {
	case p.At+domain.WallTime(p.SetBack) < s.from:
		s.Cursor = 0
	case p.Account != s.account: // the last page ended during a search, so there is no chain to follow
		s.missed = walkFirst
		s.Cursor--
	case s.refundsOf != nil && p.Payment.Same(*s.refundsOf) && s.from == math.MinInt64:
		s.Cursor = 0
	case s.refundsOf != nil && p.Payment.Same(*s.refundsOf):
		s.metSale = true
		s.Cursor = p.Previous
		s.Postings.Postings = append(s.Postings.Postings, p)
	case s.refundsOf != nil && !p.Repays(*s.refundsOf):
		s.Cursor = p.Previous
	case s.mayWant(p.At, p.At):
		s.missed = 0
		s.Cursor = p.Previous
		s.Postings.Postings = append(s.Postings.Postings, p)
	default:
		s.missed++
		s.Cursor = p.Previous
	}
}

// skip asks the catalogue and the indexes how far the cursor can move without reading postings. It reports whether it asked.
func (r *Reader) skip(s *statement) (bool, error) {
	sealed := r.catalogue.Sealed.Postings
	switch {
	case s.missed < walkFirst,
		s.Cursor >= r.Recent.First(), // the catalogue may not know these yet
		s.Cursor > sealed && s.mayWant(r.catalogue.UnsealedDates()),
		s.Cursor <= sealed && s.Cursor > r.lastFile.Postings, // rows have no index
		s.Cursor <= sealed && r.segmentOf(s.Cursor).Number == s.searched:
		return false, nil
	case s.Cursor > sealed:
		s.Cursor = sealed
		return true, nil
	}
	return true, r.searchSegment(s)
}

// searchSegment searches the newest segment, from the cursor's back, that may have a date in the range.
func (r *Reader) searchSegment(s *statement) error {
	candidates := r.Sealed[:r.segmentOf(s.Cursor).Number]
	for i := range slices.Backward(candidates) {
		g, before := &candidates[i], postingsBefore(candidates, i)
		if g.Postings == before || !s.mayWant(g.PostedFrom, g.PostedBy) {
			continue
		}
		s.segments++
		s.searched = g.Number
		number, err := r.Segments.LastBefore(g, s.account, s.until)
		s.Cursor = min(s.Cursor, max(number, before))
		return err
	}
	s.Cursor = 0
	return nil
}

func postingsBefore(segments []shard.Segment, i int) uint64 {
	if i == 0 {
		return 0
	}
	return segments[i-1].Postings
}
