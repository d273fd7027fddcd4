package past

import (
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// One page of a look-up does no more than so much work, of which a posting is one.
const (
	maxLookUpWork = 1 << 14
	rowWork       = 16
	segmentWork   = 256
)

// A lookUp is a page of a feed that is narrowed to one reference. It reads one page of an index for each segment, and for each span that is not sealed.
// An operator's has no index, and nor do the postings of version 1. It looks at each of those.
type lookUp struct {
	*feed
	domain.Search
	work int
}

func (l *lookUp) goesOn() bool { return l.room() > 0 && l.work < maxLookUpWork }

// pass moves the cursor to a posting, and takes that if it is wanted.
func (l *lookUp) pass(p *domain.Posting) {
	l.Cursor = p.Number
	if l.wants(p.Owner) && l.Wants(p) {
		l.Postings.Postings = append(l.Postings.Postings, *p)
	}
}

func (r *Reader) lookUp(l *lookUp, through uint64) (err error) {
	for first := true; err == nil && l.Cursor < through && l.goesOn() && (first || !r.hurried()); first = false {
		span, block := l.Cursor-l.Cursor%ledger.SpanSize, l.Cursor-l.Cursor%ledger.BlockSize
		switch {
		case l.Cursor < r.lastFile.Postings:
			err = r.lookInSegment(l)
		case l.Cursor+1 >= r.Recent.First():
			err = r.lookAtRecent(l)
		case l.owner == 0 || l.Cursor < r.Recent.Unindexed:
			err = r.lookAt(l, l.Cursor+1)
		case span+ledger.SpanSize < r.Recent.First():
			err = r.lookInRow(l, ledger.SpanReferencesKey(span+1, domain.ReferenceKey(l.owner, l.Reference)), span+ledger.SpanSize)
		default:
			err = r.lookInRow(l, ledger.BlockReferencesKey(block+1), block+ledger.BlockSize)
		}
	}
	return err
}

// lookAtRecent counts no work, since only so many postings are recent.
func (r *Reader) lookAtRecent(l *lookUp) error {
	l.Cursor++
	if !l.wants(r.Recent.Owner(l.Cursor)) {
		return nil
	}
	p, err := r.posting(l.Cursor)
	if err == nil {
		l.pass(&p)
	}
	return err
}

func (r *Reader) lookAt(l *lookUp, number uint64) error {
	l.work++
	p, err := r.posting(number)
	if err == nil {
		l.pass(&p)
	}
	return err
}

func (r *Reader) lookInSegment(l *lookUp) (err error) {
	g, more := r.segmentOf(l.Cursor+1), true
	visit := func(p domain.Posting) bool {
		l.work += int(min(p.Number-l.Cursor, rowWork)) // one that is far from the last has a page to itself
		l.pass(&p)
		more = l.goesOn() && !r.hurried()
		return more
	}
	if l.MayWant(g.PostedFrom, g.PostedBy) {
		if l.owner == 0 || g.Version < version.Second {
			err = r.Segments.Postings(g, l.owner, l.Cursor, visit)
		} else {
			err = r.Segments.Referenced(g, l.owner, l.Reference, l.Cursor, visit)
		}
		l.work += segmentWork
	}
	if more {
		l.Cursor = g.Postings
	}
	return err
}

// lookInRow goes on to the end of the cursor's block or span, by way of its References.
func (r *Reader) lookInRow(l *lookUp, key []byte, end uint64) error {
	var row ledger.References
	if value := r.Rows.Get(key); value != nil {
		rows.Decode(key, value, &row)
	}
	first := l.Cursor - l.Cursor%ledger.SpanSize + 1
	for place := range row.Places(domain.ReferenceKey(l.owner, l.Reference)) {
		if first+place <= l.Cursor {
			continue
		}
		if err := r.lookAt(l, first+place); err != nil || !l.goesOn() {
			return err
		}
	}
	l.work += rowWork
	l.Cursor = end
	return nil
}
