package past

import (
	"fmt"
	"sort"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// One page of a feed looks through at most maxSegments, and through as many spans as it has room for postings, or minSpans.
// So its work is bounded by its limit, which is what its leader charges for.
const (
	maxSegments = 4
	minSpans    = 16
)

func (r *Reader) hurried() bool { return r.Hurried != nil && r.Hurried() }

// posting returns one that exists.
func (r *Reader) posting(number uint64) (domain.Posting, error) {
	switch {
	case len(r.page) > 0 && r.page[0].Number <= number && number <= r.page[len(r.page)-1].Number:
	case number >= r.Recent.First() && number <= r.Recent.Count: // a segment may have later ones
		r.page = r.Recent.Page(number, r.page)
	case number <= r.lastFile.Postings:
		r.rowsRead++
		return r.Segments.Posting(r.segmentOf(number), number)
	default:
		if err := r.row(ledger.PageKey(number), &r.page); err != nil {
			return domain.Posting{}, err
		}
	}
	return r.page[number-r.page[0].Number], nil
}

func (r *Reader) segmentOf(posting uint64) *shard.Segment {
	return &r.Sealed[sort.Search(len(r.Sealed), func(i int) bool { return r.Sealed[i].Postings >= posting })]
}

func (r *Reader) row(key []byte, v codec.Value) error {
	r.rowsRead++
	value := r.Rows.Get(key)
	if value == nil {
		return fmt.Errorf("row %q is missing: %w", key, rows.ErrCorrupt)
	}
	rows.Decode(key, value, v)
	return nil
}

// A feed is a page that is being filled with a member's postings, or with all if owner is zero.
type feed struct {
	domain.Postings
	owner domain.MemberID
	limit int
}

func (f *feed) room() int                        { return f.limit - len(f.Postings.Postings) }
func (f *feed) wants(owner domain.MemberID) bool { return f.owner == 0 || f.owner == owner }

// feed reads from the segments, then the rows, and then memory.
func (r *Reader) feed(owner domain.MemberID, request *call.Feed, through uint64, life domain.Generation) (call.Answer, error) {
	_, after := domain.SplitCursor(request.Cursor)
	f := &feed{Postings: domain.Postings{Shard: r.Shard, Cursor: max(after, r.Lineage.Birth().Postings)}, owner: owner, limit: request.Limit}
	var err error
	if request.Search.Reference == "" {
		err = r.fill(f, through)
	} else {
		err = r.lookUp(&lookUp{feed: f, Search: request.Search}, through)
	}
	if err != nil {
		return nil, err
	}
	f.More = f.Cursor < through
	f.Cursor = domain.CursorAt(life, f.Cursor)
	return &f.Postings, nil
}

func (r *Reader) fill(f *feed, through uint64) error {
	segments, spans := 0, 0
	for f.Cursor < through && f.room() > 0 && segments < maxSegments && spans < max(minSpans, f.limit) {
		var err error
		if f.Cursor < r.lastFile.Postings {
			segments++
			err = r.feedFromSegment(f)
		} else {
			spans++
			err = r.feedFromSpan(f, through)
		}
		if err != nil || r.hurried() {
			return err
		}
	}
	return nil
}

func (r *Reader) feedFromSegment(f *feed) error {
	g := r.segmentOf(f.Cursor + 1)
	more := true
	err := r.Segments.Postings(g, f.owner, f.Cursor, func(posting domain.Posting) bool {
		f.Postings.Postings = append(f.Postings.Postings, posting)
		f.Cursor = posting.Number
		more = f.room() > 0 && !r.hurried()
		return more
	})
	if more {
		f.Cursor = g.Postings
	}
	return err
}

// feedFromSpan goes on to the end of the cursor's span, by way of only those blocks that may have a posting for it.
func (r *Reader) feedFromSpan(f *feed, through uint64) error {
	before := f.Cursor - f.Cursor%ledger.SpanSize
	blocks := ^uint64(0)
	if f.owner != 0 && before+ledger.SpanSize < r.Recent.First() {
		var index ledger.SpanIndex
		if err := r.row(ledger.SpanKey(before+1), &index); err != nil {
			return err
		}
		blocks = index.BlocksOf(f.owner)
	}
	end := min(before+ledger.SpanSize, through)
	for f.Cursor < end && f.room() > 0 {
		block := (f.Cursor - before) / ledger.BlockSize
		if blocks>>block&1 == 0 {
			f.Cursor = min(before+(block+1)*ledger.BlockSize, end)
			continue
		}
		if err := r.feedFromBlock(f, through); err != nil {
			return err
		}
	}
	return nil
}

// feedFromBlock goes on to the end of the cursor's block.
func (r *Reader) feedFromBlock(f *feed, through uint64) error {
	first := f.Cursor - f.Cursor%ledger.BlockSize + 1
	ownerOf := r.Recent.Owner
	if first < r.Recent.First() {
		var owners ledger.Owners
		if err := r.row(ledger.OwnersKey(first), &owners); err != nil {
			return err
		}
		ownerOf = func(number uint64) domain.MemberID { return owners[number-first] }
	}
	for f.Cursor < min(first+ledger.BlockSize-1, through) && f.room() > 0 {
		f.Cursor++
		if !f.wants(ownerOf(f.Cursor)) {
			continue
		}
		posting, err := r.posting(f.Cursor)
		if err != nil {
			return err
		}
		f.Postings.Postings = append(f.Postings.Postings, posting)
	}
	return nil
}
