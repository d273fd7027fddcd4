package domain

import (
	"github.com/cespare/xxhash/v2"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// A Search narrows a feed to the postings that have a reference. The zero value narrows nothing.
type Search struct {
	Reference string
	// They are dated from From, and before Until. Zero leaves that end open.
	From, Until WallTime
}

// MayWant reports whether any date between two bounds is in the range.
func (s *Search) MayWant(earliest, latest WallTime) bool {
	return (s.Until == 0 || earliest < s.Until) && (s.From == 0 || latest >= s.From)
}

// Wants reports whether a posting is to be given.
func (s *Search) Wants(p *Posting) bool {
	return s.Reference == "" || p.Remittance.Reference() == s.Reference && s.MayWant(p.At, p.At)
}

func (s *Search) Fields(c *codec.Coder) {
	c.String(&s.Reference)
	codec.Int(c, &s.From)
	codec.Int(c, &s.Until)
}

// ReferenceKey is what the indexes have of a posting's owner and reference. It is part of the data format.
// The owner is not hashed, so nobody can slow a member's look-ups down without paying it.
func ReferenceKey(owner MemberID, reference string) uint64 {
	return uint64(owner)<<32 | xxhash.Sum64String(reference)>>32
}
