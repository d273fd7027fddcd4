package commit

import (
	"hash/maphash"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Every proposal must be looked up among the settled payments, and nearly none
// is there. Ids begin with their
// time, so the new ones fall in a few narrow ranges. For each such range
// near the present, memory has a fingerprint of every settled id, and the disk is
// asked only on a match. Retries, polls and late votes do match, above all in an
// overload, so the records are kept too, as far as there is room.
// This is a cache: any id gives the same answer without it.
const (
	rangeBytes = 7 // of an id's time, which makes a range 256 ms
	ranges     = 64
	ahead      = 8 // of them are in the future, for clocks that run fast
	// These bound the memory. What a range has no room for is left to the disk.
	maxInRange     = 32_768
	maxRecordBytes = 512 << 10
	onDisk         = -1
)

type settled struct {
	dirty  *rows.DirtySet
	seed   maphash.Seed
	recent [ranges]keyRange
	key    []byte
}

type keyRange struct {
	number uint64
	// Invariant: unless nil, this has every settled id in the range. Each leads to
	// the record that was last put under that fingerprint, or is onDisk.
	fingerprints map[uint64]int32
	records      []byte
}

func rangeOf(id domain.PaymentID) uint64 {
	return uint64(id.Time) >> (64 - 8*rangeBytes)
}

func (s *settled) keyOf(id domain.PaymentID) []byte {
	s.key = id.AppendKey(rows.Settled.AppendKey(s.key[:0]))
	return s.key
}

// note takes a settled payment's key, and its record if that is at hand.
func (s *settled) note(r *keyRange, key, record []byte) {
	switch {
	case r.fingerprints == nil || len(r.fingerprints) >= maxInRange:
		r.fingerprints = nil
	case record == nil || len(r.records)+len(record) > maxRecordBytes:
		r.fingerprints[maphash.Bytes(s.seed, key)] = onDisk
	default:
		r.fingerprints[maphash.Bytes(s.seed, key)] = int32(len(r.records))
		r.records = append(r.records, record...)
	}
}

func (s *settled) put(record *Record) {
	key := s.keyOf(record.ID)
	value := s.dirty.Put(key, record)
	if n := rangeOf(record.ID); s.recent[n%ranges].number == n {
		s.note(&s.recent[n%ranges], key, value)
	}
}

func (s *settled) get(id domain.PaymentID, now domain.IDTime) *Record {
	key, n := s.keyOf(id), rangeOf(id)
	r := &s.recent[n%ranges]
	if newest := uint64(now)>>8 + ahead; r.number != n && newest-n < ranges {
		if 2*cap(r.records) > 3*len(r.records) { // a burst has passed
			r.records = nil
		}
		*r = keyRange{n, map[uint64]int32{}, r.records[:0]}
		// A liar may have filled this range in advance, so the scan must be able to stop.
		s.dirty.Keys(key[:1+rangeBytes], func(key []byte) bool {
			s.note(r, key, nil)
			return r.fingerprints != nil
		})
	}
	if r.number == n && r.fingerprints != nil {
		at, maybe := r.fingerprints[maphash.Bytes(s.seed, key)]
		if !maybe {
			return nil
		}
		if record := new(Record); at != onDisk {
			record.Fields(rows.Reader(r.records[at:]))
			if record.ID.Same(id) {
				return record
			}
		}
	}
	if record := new(Record); s.dirty.Get(key, record) {
		return record
	}
	return nil
}
