package ledger

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// A look-up by reference has two kinds of row, which lie beside the Owners and go with them. Each block has one for those of
// its postings that have a reference. Each span has the same entries again, dealt by their hash into rows of which a look-up reads one.
// A row that would be empty is not written, so a payment with no reference costs nothing here.

// referenceRows is how many rows a span's entries are dealt into.
const referenceRows = 64

// References is such a row. An entry is a domain.ReferenceKey whose last bits have given way to the posting's place in its span.
type References []byte

const referenceBytes = 8

func (x *References) Fields(c *codec.Coder) { c.Bytes((*[]byte)(x)) }

// Places yields, in order, the places in their span of the postings that may have a key.
func (x References) Places(key uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for b := range slices.Chunk(x, referenceBytes) {
			if entry := binary.BigEndian.Uint64(b); entry/SpanSize == key/SpanSize && !yield(entry%SpanSize) {
				return
			}
		}
	}
}

func rowOf(key uint64) uint64 { return key / SpanSize % referenceRows }

// BlockReferencesKey returns the key of the References of the block that has a posting.
func BlockReferencesKey(number uint64) []byte { return append(OwnersKey(number), 'r') }

// SpanReferencesKey returns the key of the References that would have a domain.ReferenceKey, in the span that has a posting.
func SpanReferencesKey(number, key uint64) []byte {
	return append(SpanKey(number), 'r', byte(rowOf(key)))
}

func (p *postings) noteReference(number uint64, owner domain.MemberID, remittance domain.Remittance) {
	if p.dirty.Version < version.Second {
		p.recent.Unindexed = p.count
	} else if reference := remittance.Reference(); reference != "" {
		key := domain.ReferenceKey(owner, reference)
		p.references = binary.BigEndian.AppendUint64(p.references, key-key%SpanSize+(number-1)%SpanSize)
	}
}

// indexReferences follows the last posting of each block.
func (p *postings) indexReferences() {
	if block := p.references[p.referencesWritten:]; len(block) > 0 {
		p.dirty.Put(BlockReferencesKey(p.count), new(block))
	}
	if p.count%SpanSize == 0 {
		var dealt [referenceRows]References
		for entry := range slices.Chunk(p.references, referenceBytes) {
			row := &dealt[rowOf(binary.BigEndian.Uint64(entry))]
			*row = append(*row, entry...)
		}
		for _, row := range dealt {
			if len(row) > 0 {
				p.dirty.Put(SpanReferencesKey(p.count, binary.BigEndian.Uint64(row)), new(row))
			}
		}
		p.references = p.references[:0]
	}
	p.referencesWritten = len(p.references)
}

// loadReferences is given the postings after the last whole block.
func (p *postings) loadReferences(newest Page) {
	for last := p.count - p.count%SpanSize + BlockSize; last <= p.count; last += BlockSize {
		var block References
		p.dirty.Get(BlockReferencesKey(last), &block)
		p.references = append(p.references, block...)
	}
	p.referencesWritten = len(p.references)
	for _, posting := range newest {
		if posting.Number > p.recent.Unindexed {
			p.noteReference(posting.Number, posting.Owner, posting.Remittance)
		}
	}
}
