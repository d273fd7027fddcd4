package ledger

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// Recent is the newest postings, as of some entry. Any goroutine may read it, since postings are only appended.
// Invariant: the rows that a disk has now, or its segments, hold every posting that comes before these.
type Recent struct {
	// Count is the number of the last posting.
	Count uint64
	// Unindexed is how many were posted in version 1, which kept no References.
	Unindexed uint64
	before    uint64 // how many come before the first block
	blocks    []*recentBlock
	open      packed.Page // the last page, while it is not full
}

type recentBlock struct {
	pages  [BlockSize / pageSize]packed.Page // those that are full
	owners [BlockSize]domain.MemberID
}

// Recent returns the newest postings.
func (l *Ledger) Recent() Recent {
	r := l.postings.recent
	r.open = l.postings.packer.Page()
	return r
}

// First returns the number of the first posting.
func (r *Recent) First() uint64 { return r.before + 1 }

// block returns the one that has a posting, and the posting's place in it.
func (r *Recent) block(number uint64) (*recentBlock, uint64) {
	i := number - r.First()
	return r.blocks[i/BlockSize], i % BlockSize
}

// Owner returns whose a posting is, from First to Count.
func (r *Recent) Owner(number uint64) domain.MemberID {
	b, i := r.block(number)
	return b.owners[i]
}

// Page returns the postings that share a page with one from First to Count, in the memory of another page.
func (r *Recent) Page(number uint64, memory Page) Page {
	if (number-1)/pageSize == r.Count/pageSize {
		return unpack(r.open, memory)
	}
	b, i := r.block(number)
	return unpack(b.pages[i/pageSize], memory)
}

// At returns a posting from First to Count. It unpacks a whole page.
func (r *Recent) At(number uint64) *domain.Posting {
	return &r.Page(number, make(Page, 0, pageSize))[(number-1)%pageSize]
}

func unpack(page packed.Page, memory Page) Page {
	postings, err := page.Unpack(memory[:0])
	if err != nil {
		panic(fmt.Sprintf("ledger: a page in memory is %x", page))
	}
	return postings
}

// CountAfter returns how many of the postings after a number are a member's, or anyone's if that is zero. They must all be recent.
func (r *Recent) CountAfter(number uint64, owner domain.MemberID) (count int) {
	for ; number < r.Count; number++ {
		if owner == 0 || r.Owner(number+1) == owner {
			count++
		}
	}
	return count
}

// Pages are packed one after another into pieces of memory. Another is begun when less than a usual page is left.
const pieceBytes, usualPageBytes = 32 << 10, 2 << 10

// remember adds a posting to the recent ones.
func (p *postings) remember(posting *domain.Posting) {
	if p.recent.Count%BlockSize == 0 {
		p.recent.blocks = append(p.recent.blocks, new(recentBlock))
	}
	p.packer.Add(posting)
	p.notePacked(1, posting.Owner)
}

// notePacked follows the packing of so many postings of one member's. If they fill their page, it sets that aside as full.
func (p *postings) notePacked(count uint64, owner domain.MemberID) {
	p.recent.Count += count
	b, last := p.recent.block(p.recent.Count)
	for i := range count {
		b.owners[last-i] = owner
	}
	if p.recent.Count%pageSize != 0 {
		return
	}
	p.full = p.packer.Page()
	b.pages[last/pageSize] = p.full
	if cap(p.full)-len(p.full) < usualPageBytes {
		p.packer.Begin(make([]byte, 0, pieceBytes))
	} else {
		p.packer.Begin(p.full)
	}
}

// forgetThrough lets go of the whole blocks through a posting. Readers may hold the old list, so that is not changed.
func (r *Recent) forgetThrough(number uint64) {
	whole := (number - r.before) / BlockSize
	r.blocks = append([]*recentBlock(nil), r.blocks[whole:]...)
	r.before += whole * BlockSize
}
