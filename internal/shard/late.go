package shard

import (
	"sort"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Places lists the segments that may have a payment, up to the first that is numbered next or more: its
// home, and those that come 1, 4, 16 and so on after it. The payment goes to the first that has not been begun.
//
// So a look-up reads few segments, however long payments stay open. The price is that an outcome stays
// in the live state for up to three times as many segments as its payment was open for.
func Places(home, next uint64) []uint64 {
	places := []uint64{home}
	for step := uint64(1); places[len(places)-1] < next; step *= 4 {
		places = append(places, home+step)
	}
	return places
}

// lateSegment takes a time whose home has been begun.
func (s *Shard) lateSegment(time domain.IDTime) uint64 {
	k := &s.Catalogue
	before := sort.Search(int(k.Sealed.Number), func(i int) bool { return s.below(uint64(i)+1) > time })
	places := Places(uint64(before)+1, k.Begun.Number+1)
	return places[len(places)-1]
}

// below returns a sealed segment's Below.
func (s *Shard) below(number uint64) domain.IDTime {
	if _, known := s.belows[number]; !known {
		var g Segment
		s.dirty.Get(rows.Segments.Key(number), &g)
		s.belows[number] = g.Below
	}
	return s.belows[number]
}
