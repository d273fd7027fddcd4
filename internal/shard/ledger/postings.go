package ledger

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Postings are stored in pages of consecutive numbers, so writing them only
// ever appends. There is no index by account: each posting points to the
// account's previous one.
const (
	pageSize = 32
	// maxPages bounds the reading that one request can make a leader do.
	maxPages = 64
)

// A Page is a row of postings.
type Page []domain.Posting

func (p *Page) Fields(c *codec.Coder) { codec.Slice(c, (*[]domain.Posting)(p)) }

type postings struct {
	dirty *rows.DirtySet
	count uint64
	tail  Page // the last page, while it is not full
}

var postingsKey = rows.Globals.Key('j')

func (p *postings) Fields(c *codec.Coder) {
	codec.Uint(c, &p.count)
	p.tail.Fields(c)
}

func (p *postings) load(dirty *rows.DirtySet) {
	p.dirty = dirty
	dirty.Get(postingsKey, p)
}

func (p *postings) checkpoint(w rows.Writer) { p.dirty.Write(w, postingsKey, p) }

func (p *postings) append(posting domain.Posting) (number uint64) {
	p.count++
	posting.Number = p.count
	p.tail = append(p.tail, posting)
	if len(p.tail) == pageSize {
		p.dirty.Put(rows.Postings.Key(pageOf(p.count)), &p.tail)
		p.tail = p.tail[:0]
	}
	return p.count
}

func pageOf(number uint64) uint64 { return (number - 1) / pageSize }

// A reader reads postings for one request.
type reader struct {
	*postings
	page  Page
	pages int
}

// at returns a posting that exists, or nil if this request has read enough.
func (r *reader) at(number uint64) *domain.Posting {
	if len(r.page) == 0 || pageOf(r.page[0].Number) != pageOf(number) {
		r.pages++
		if r.pages > maxPages {
			return nil
		}
		if pageOf(number) == r.count/pageSize {
			r.page = r.tail
		} else {
			r.read(pageOf(number), &r.page)
		}
	}
	return &r.page[(number-1)%pageSize]
}

// Statement returns an existing account's postings, newest first, from the
// posting numbered cursor. It returns nil if that is not one of the account's.
func (l *Ledger) Statement(id domain.AccountID, cursor uint64, limit int) *domain.Postings {
	out := &domain.Postings{Cursor: cursor}
	if cursor == 0 {
		out.Cursor = l.find(id).lastPosting
	} else if cursor > l.postings.count {
		return nil
	}
	r := reader{postings: &l.postings}
	for out.Cursor != 0 && len(out.Postings) < limit {
		posting := r.at(out.Cursor)
		if posting == nil {
			break
		}
		if posting.Account != id {
			return nil
		}
		out.Postings = append(out.Postings, *posting)
		out.Cursor = posting.Previous
	}
	out.More = out.Cursor != 0
	return out
}

// FeedScan returns how many postings Feed may look at, from a cursor.
func (l *Ledger) FeedScan(cursor uint64) int {
	return int(min(l.postings.count-min(cursor, l.postings.count), maxPages*pageSize))
}

// Feed returns the postings after the one numbered cursor, on the accounts of
// one owner, or on all if owner is zero.
func (l *Ledger) Feed(owner domain.MemberID, cursor uint64, limit int) *domain.Postings {
	out := &domain.Postings{Cursor: cursor}
	r := reader{postings: &l.postings}
	for out.Cursor < l.postings.count && len(out.Postings) < limit {
		posting := r.at(out.Cursor + 1)
		if posting == nil {
			break
		}
		out.Cursor++
		if owner == 0 || l.find(posting.Account).Owner == owner {
			out.Postings = append(out.Postings, *posting)
		}
	}
	out.More = out.Cursor < l.postings.count
	return out
}

// scanAfter visits the postings that follow a number, and perhaps a few before, in order.
func (p *postings) scanAfter(number uint64, visit func(*domain.Posting)) {
	visitPage := func(page Page) {
		for i := range page {
			visit(&page[i])
		}
	}
	var page Page
	for n := number / pageSize; n < p.count/pageSize; n++ {
		p.read(n, &page)
		visitPage(page)
	}
	visitPage(p.tail)
}

func (p *postings) read(number uint64, page *Page) {
	if !p.dirty.Get(rows.Postings.Key(number), page) || len(*page) != pageSize {
		panic(rows.Failure{Err: fmt.Errorf("page %d of the postings is missing: %w", number, rows.ErrCorrupt)})
	}
}

// ScanPostings visits every posting on a disk, in order.
func ScanPostings(disk rows.Disk, visit func(domain.Posting)) {
	visitPage := func(page *Page) {
		for _, posting := range *page {
			visit(posting)
		}
	}
	rows.Load(disk, rows.Postings, visitPage)
	var p postings
	p.load(rows.NewDirtySet(disk))
	visitPage(&p.tail)
}
