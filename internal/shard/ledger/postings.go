package ledger

import (
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Postings are stored in pages of consecutive numbers, so writing them only ever appends. Each
// points to its account's previous one.
const (
	pageSize = packed.PageSize
	// BlockSize is how many postings a block has. Segments hold whole blocks.
	BlockSize = 8 * pageSize
)

// A Page is a row of postings.
type Page []domain.Posting

// Fields reads into the page's own memory.
func (p *Page) Fields(c *codec.Coder) {
	switch {
	case c.Version >= version.Fourth && c.Reading():
		var page packed.Page
		page.Fields(c)
		postings, err := page.Unpack((*p)[:0])
		*p = postings
		if err != nil {
			c.Fail()
		}
	case c.Version >= version.Fourth:
		new(packed.Pack(*p)).Fields(c)
	case c.Reading():
		*p = codec.Refill(c, *p)
	default:
		codec.Slice(c, (*[]domain.Posting)(p))
	}
}

type postings struct {
	dirty  *rows.DirtySet
	count  uint64
	sealed uint64          // the postings through this one are in segments, or on their way there
	tail   Page            // the last page if it is not full, as of the last checkpoint
	latest domain.WallTime // of any posting

	// uncounted is how many postings have brought no page of accounts nearer to being rewritten.
	uncounted uint64

	recent   Recent
	packer   packed.Packer // of the last page
	full     packed.Page   // the last that was
	unpacked Page          // scratch space

	// The counts at the last two checkpoints. The older is certainly readable from the disk.
	saving, saved uint64
	owners        Owners // of the whole blocks in the last span
	// references are those of the last span. So many bytes of them are in their blocks' rows.
	references        References
	referencesWritten int
}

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
	if c.Version >= version.Fourth {
		codec.Uint(c, &p.uncounted)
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
	newest = append(newest, p.tail...)
	for _, posting := range newest {
		p.remember(&posting)
	}
	p.loadOwners()
	p.loadReferences(newest)
}

func (p *postings) checkpoint(w rows.Writer) {
	p.tail = unpack(p.packer.Page(), p.tail)
	p.dirty.Write(w, postingsKey, p)
	p.saved = p.saving
	p.saving = p.count
	p.recent.forgetThrough(p.saved)
}

// enter numbers a posting and appends it.
func (p *postings) enter(posting *domain.Posting) {
	p.count++
	posting.Number = p.count
	p.noteReference(p.count, posting.Owner, posting.Remittance)
	p.latest = max(p.latest, posting.At)
	posting.SetBack = time.Duration(p.latest - posting.At)
	p.remember(posting)
	p.writeIfFull()
}

// room returns how many postings could go on from the last, in its page.
func (p *postings) room() uint64 { return -p.count % pageSize }

// extend appends some that do.
func (p *postings) extend(s *packed.Stretch, owner domain.MemberID) {
	if s.Remits {
		number := p.count
		for item := range s.List.Items() {
			number++
			p.noteReference(number, owner, item.Remittance)
		}
	}
	p.count += s.Count
	p.packer.Extend(s)
	p.notePacked(s.Count, owner)
	p.writeIfFull()
}

// writeIfFull writes the page that the last posting has filled, and the indexes that it has completed.
func (p *postings) writeIfFull() {
	switch {
	case p.count%pageSize != 0:
		return
	case p.dirty.Version >= version.Fourth:
		p.dirty.Put(PageKey(p.count), &p.full)
	default:
		p.unpacked = unpack(p.full, p.unpacked)
		p.dirty.Put(PageKey(p.count), &p.unpacked)
	}
	if p.count%BlockSize == 0 {
		p.indexBlock()
		p.indexReferences()
	}
}

// PageKey returns the key of the Page that has a posting.
func PageKey(number uint64) []byte { return rows.Postings.Key((number - 1) / pageSize) }

// PackedPage returns the page in a row of any version. It may share the row's memory.
func PackedPage(key, value []byte) (page packed.Page) {
	if rows.Reader(value).Version >= version.Fourth {
		rows.Decode(key, value, &page)
		return page
	}
	var postings Page
	rows.Decode(key, value, &postings)
	return packed.Pack(postings)
}

// LastPosting returns the number of an existing account's newest posting, or 0.
func (l *Ledger) LastPosting(id domain.AccountID) uint64 { return l.find(id).lastPosting }

// Sealable returns the last posting that may be sealed, of those through a number. Load needs those that
// the accounts' pages may lack, and they stay in the live state.
func (l *Ledger) Sealable(through uint64) uint64 {
	through = min(through, l.postings.count-l.behind(l.accountPageCount()))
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
