package ledger

import (
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Postings are stored in pages of consecutive numbers, so writing them only ever appends. Each
// points to its account's previous one.
const (
	pageSize = 32
	// BlockSize is how many postings a block has. Segments hold whole blocks.
	BlockSize = 8 * pageSize
)

// A Page is a row of postings.
type Page []domain.Posting

func (p *Page) Fields(c *codec.Coder) { codec.Slice(c, (*[]domain.Posting)(p)) }

type postings struct {
	dirty  *rows.DirtySet
	count  uint64
	sealed uint64          // the postings through this one are in segments, or on their way there
	tail   Page            // the last page, while it is not full
	latest domain.WallTime // of any posting

	recent Recent
	// The counts at the last two checkpoints. The older is certainly readable from the disk.
	saving, saved uint64
	owners        Owners // of the whole blocks in the last span
	// references are those of the last span. So many bytes of them are in their blocks' rows.
	references        References
	referencesWritten int
}

// Recent is the newest postings, as of some entry. Any goroutine may read it, since postings are only appended.
// Invariant: the rows that a disk has now, or its segments, hold every posting that comes before these.
type Recent struct {
	// Count is the number of the last posting.
	Count uint64
	// Unindexed is how many were posted in version 1, which kept no References.
	Unindexed uint64
	before    uint64 // how many come before the first block
	blocks    []*[BlockSize]domain.Posting
}

// First returns the number of the first posting.
func (r *Recent) First() uint64 { return r.before + 1 }

// At returns a posting from First to Count.
func (r *Recent) At(number uint64) *domain.Posting {
	i := number - r.First()
	return &r.blocks[i/BlockSize][i%BlockSize]
}

// next adds a posting, for the caller to fill in.
func (r *Recent) next() *domain.Posting {
	if r.Count%BlockSize == 0 {
		r.blocks = append(r.blocks, new([BlockSize]domain.Posting))
	}
	r.Count++
	return r.At(r.Count)
}

// lastPage returns the postings that share a page with the last.
func (r *Recent) lastPage() Page {
	i := r.Count - r.First()
	return r.blocks[i/BlockSize][i%BlockSize&^(pageSize-1) : i%BlockSize+1]
}

// Recent returns the newest postings.
func (l *Ledger) Recent() Recent { return l.postings.recent }

var postingsKey = rows.Globals.Key('j')

func (p *postings) Fields(c *codec.Coder) {
	codec.Uint(c, &p.count)
	codec.Uint(c, &p.sealed)
	p.tail.Fields(c)
	codec.Int(c, &p.latest)
	if c.Version >= version.Second {
		codec.Uint(c, &p.recent.Unindexed)
	} else if c.Reading() {
		p.recent.Unindexed = p.count
	}
}

// PostingsOn returns how many postings the ledger on a disk has made. It reads only the globals.
func PostingsOn(disk rows.Disk) uint64 {
	var p postings
	rows.NewDirtySet(disk).Get(postingsKey, &p)
	return p.count
}

// PostingOn returns the posting with a number, if the rows on a disk have it.
func PostingOn(disk rows.Disk, number uint64) (_ domain.Posting, found bool) {
	var p postings
	dirty := rows.NewDirtySet(disk)
	dirty.Get(postingsKey, &p)
	var page Page
	if (number-1)/pageSize == p.count/pageSize {
		page = p.tail
	} else {
		dirty.Get(PageKey(number), &page)
	}
	if i := (number - 1) % pageSize; i < uint64(len(page)) {
		return page[i], true
	}
	return domain.Posting{}, false
}

func (p *postings) load(dirty *rows.DirtySet) {
	p.dirty = dirty
	dirty.Get(postingsKey, p)
	p.saving, p.saved = p.count, p.count
	whole := p.count - p.count%BlockSize
	p.recent = Recent{Count: whole, Unindexed: p.recent.Unindexed, before: whole}
	var newest Page
	for number := whole / pageSize; number < p.count/pageSize; number++ {
		newest = append(newest, p.pageOnDisk(number)...)
	}
	for _, posting := range append(newest, p.tail...) {
		*p.recent.next() = posting
	}
	p.loadOwners()
	p.loadReferences()
}

func (p *postings) checkpoint(w rows.Writer) {
	p.dirty.Write(w, postingsKey, p)
	p.saved = p.saving
	p.saving = p.count
	// Readers may hold the old list, so it is not changed. Making a new one also lets the old blocks go.
	readable := (p.saved - p.recent.before) / BlockSize
	p.recent.blocks = append([]*[BlockSize]domain.Posting(nil), p.recent.blocks[readable:]...)
	p.recent.before += readable * BlockSize
}

// enter numbers the newest of the recent postings, and writes its page if that is full.
func (p *postings) enter(posting *domain.Posting) (number uint64) {
	p.count++
	posting.Number = p.count
	p.noteReference(posting)
	p.latest = max(p.latest, posting.At)
	posting.SetBack = time.Duration(p.latest - posting.At)
	p.tail = p.recent.lastPage()
	if len(p.tail) == pageSize {
		p.dirty.Put(PageKey(p.count), &p.tail)
		p.tail = nil
	}
	if p.count%BlockSize == 0 {
		p.indexBlock()
		p.indexReferences()
	}
	return p.count
}

// PageKey returns the key of the Page that has a posting.
func PageKey(number uint64) []byte { return rows.Postings.Key((number - 1) / pageSize) }

// LastPosting returns the number of an existing account's newest posting, or 0.
func (l *Ledger) LastPosting(id domain.AccountID) uint64 { return l.find(id).lastPosting }

// Sealable returns the last posting that may be sealed, of those through a number. Load needs those that
// the accounts' pages may lack, and they stay in the live state.
func (l *Ledger) Sealable(through uint64) uint64 {
	through = min(through, l.postings.count-l.postings.behind(l.stalestPages(l.accountPageCount())))
	return max(through-through%BlockSize, l.postings.sealed)
}

// Seal says that the postings through a number, which Sealable gave, are to leave the live state.
func (l *Ledger) Seal(through uint64) { l.postings.sealed = through }

func (p *postings) pageOnDisk(number uint64) (page Page) {
	key := rows.Postings.Key(number)
	if value := p.dirty.Disk().Get(key); value != nil {
		rows.Decode(key, value, &page)
	}
	if len(page) != pageSize {
		panic(rows.Failure{Err: fmt.Errorf("page %d of the postings is missing: %w", number, rows.ErrCorrupt)})
	}
	return page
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
	rows.NewDirtySet(disk).Get(postingsKey, &p)
	visitPage(&p.tail)
}
