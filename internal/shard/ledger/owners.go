package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A member's feed finds its postings through two kinds of row. For each block, Owners says whose each
// posting is. For each span of blocks, a SpanIndex says which of them each member has a posting in.
const (
	blocksPerSpan = 64
	// SpanSize is how many postings a span has.
	SpanSize = blocksPerSpan * BlockSize
)

// Owners is the row that says whose each posting of a block is.
type Owners []domain.MemberID

func (o *Owners) Fields(c *codec.Coder) { codec.Uints(c, (*[]domain.MemberID)(o)) }

// A SpanIndex has an entry for each member with a posting in a span, in order: its number, and a bit for each block.
// Entries have a fixed size, so that one is found without decoding the rest.
type SpanIndex []byte

const spanEntryBytes = 4 + 8

func (x *SpanIndex) Fields(c *codec.Coder) { c.Bytes((*[]byte)(x)) }

func indexSpan(owners Owners) (x SpanIndex) {
	blocks := map[domain.MemberID]uint64{}
	for i, owner := range owners {
		if i%BlockSize == 0 || owner != owners[i-1] {
			blocks[owner] |= 1 << (i / BlockSize)
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(blocks)) {
		x = binary.BigEndian.AppendUint32(x, uint32(owner))
		x = binary.BigEndian.AppendUint64(x, blocks[owner])
	}
	return x
}

// BlocksOf returns a bit for each block that has a posting of a member's. The lowest is for the first block.
func (x SpanIndex) BlocksOf(member domain.MemberID) uint64 {
	i, found := sort.Find(len(x)/spanEntryBytes, func(i int) int {
		return cmp.Compare(member, domain.MemberID(binary.BigEndian.Uint32(x[i*spanEntryBytes:])))
	})
	if !found {
		return 0
	}
	return binary.BigEndian.Uint64(x[i*spanEntryBytes+4:])
}

// OwnersKey returns the key of the Owners of the block that has a posting.
func OwnersKey(number uint64) []byte {
	return rows.Owners.Key((number-1)/SpanSize, (number-1)/BlockSize)
}

// SpanKey returns the key of the SpanIndex of the span that has a posting. It comes just before the keys of that span's Owners.
func SpanKey(number uint64) []byte { return rows.Owners.Key((number - 1) / SpanSize) }

// indexBlock follows the last posting of each block.
func (p *postings) indexBlock() {
	last, _ := p.recent.block(p.count)
	p.owners = append(p.owners, last.owners[:]...)
	block := p.owners[len(p.owners)-BlockSize:]
	p.dirty.Put(OwnersKey(p.count), &block)
	if len(p.owners) == SpanSize {
		index := indexSpan(p.owners)
		p.dirty.Put(SpanKey(p.count), &index)
		p.owners = p.owners[:0]
	}
}

// loadOwners finds the rows of the last span, since a span's rows are deleted only once all of it is sealed.
func (p *postings) loadOwners() {
	for last := p.count - p.count%SpanSize + BlockSize; last <= p.count; last += BlockSize {
		var block Owners
		if !p.dirty.Get(OwnersKey(last), &block) || len(block) != BlockSize {
			panic(rows.Failure{Err: fmt.Errorf("the owners of the postings through %d are missing: %w", last, rows.ErrCorrupt)})
		}
		p.owners = append(p.owners, block...)
	}
}
