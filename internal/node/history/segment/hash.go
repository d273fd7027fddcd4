package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"hash"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// A Hash stands for a segment's rows, however they are compressed or indexed.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// A Hasher computes the Hash of rows that it is given one at a time: postings in order of
// number, and payments in order of key. The two kinds may be interleaved in any way.
//
// The Hash is SHA-256 of the version, the postings' SHA-256 and the payments' SHA-256.
// Up to version 3 a posting is hashed as it is encoded at that version. From version 4 each packed page is.
// Such a page, a payment's key and its row each follow their length.
type Hasher struct {
	coder              codec.Coder
	postings, payments summer
	// Scratch space.
	unpacked []Posting
	stored   []byte
}

// A summer gathers small pieces, since SHA-256 is far quicker over a long one.
type summer struct {
	hash     hash.Hash
	gathered []byte
}

// room returns the bytes that have been gathered, for more to be appended.
func (s *summer) room() []byte {
	if len(s.gathered) < 8<<10 {
		return s.gathered
	}
	s.hash.Write(s.gathered)
	return s.gathered[:0]
}

func (s *summer) Sum(b []byte) []byte {
	s.hash.Write(s.gathered)
	s.gathered = s.gathered[:0]
	return s.hash.Sum(b)
}

// NewHasher returns a Hasher for a segment that is written at a version.
func NewHasher(at version.Number) *Hasher {
	return &Hasher{coder: codec.Coder{Version: at}, postings: summer{hash: sha256.New()}, payments: summer{hash: sha256.New()}}
}

// addPage adds the next postings. It returns them as the segment stores them, which is good until the next call.
func (h *Hasher) addPage(page packed.Page) (stored []byte, err error) {
	if h.coder.Version >= version.Fourth {
		h.postings.gathered = appendWithLength(h.postings.room(), page)
		return page, nil
	}
	h.unpacked, err = page.Unpack(h.unpacked[:0])
	h.stored = h.stored[:0]
	for i := range h.unpacked {
		h.stored = appendWithLength(h.stored, h.addPosting(&h.unpacked[i]))
	}
	return h.stored, err
}

// AddPosting adds the next posting, up to version 3.
func (h *Hasher) AddPosting(p Posting) { h.addPosting(&p) }

// addPosting also returns the posting's encoding, which is good until the next call.
func (h *Hasher) addPosting(p *Posting) []byte {
	before := h.postings.room()
	h.coder.Reset(before)
	p.Fields(&h.coder)
	h.postings.gathered = h.coder.Buffer()
	return h.postings.gathered[len(before):]
}

// AddPayment adds the next payment.
func (h *Hasher) AddPayment(p Payment) {
	h.payments.gathered = appendWithLength(appendWithLength(h.payments.room(), p.Key), p.Row)
}

// Sum returns the Hash of the rows so far.
func (h *Hasher) Sum() Hash {
	return sha256.Sum256(h.payments.Sum(h.postings.Sum([]byte{byte(h.coder.Version)})))
}

func appendWithLength(b, value []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}
