package commit

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/intmap"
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
	maxInRange     = 98_304
	maxInLargest   = 8 * maxInRange // a payroll's ids all have one time, so the last range to fill may go on
	maxScanned     = 32_768         // of a range that was filled in advance
	maxRecordBytes = 512 << 10
	onDisk         = -1
)

type settled struct {
	dirty  *rows.DirtySet
	recent [ranges]keyRange
	newest uint64 // the highest range in which a payment has been put
	key    []byte
}

type keyRange struct {
	number uint64
	// Invariant: while whole is set, this has every settled id in the range. Each leads to
	// the record that was last put under that fingerprint, or is onDisk.
	fingerprints intmap.Map[uint64, int32] // with 32 bits, some two in a busy range would match, and have every unsaved row indexed
	whole        bool
	records      []byte
}

func rangeOf(id domain.PaymentID) uint64 {
	return uint64(id.Time) >> (64 - 8*rangeBytes)
}

func (s *settled) keyOf(id domain.PaymentID) []byte {
	s.key = id.AppendKey(rows.Settled.AppendKey(s.key[:0]))
	return s.key
}

// note takes a settled payment's id, and its record if that is at hand.
func (r *keyRange) note(id *domain.PaymentID, record []byte) {
	switch {
	case !r.whole || r.fingerprints.Len() >= maxInLargest:
		r.whole = false
	case record == nil || len(r.records)+len(record) > maxRecordBytes:
		*r.fingerprints.At(fingerprintOf(id)) = onDisk
	default:
		*r.fingerprints.At(fingerprintOf(id)) = int32(len(r.records))
		r.records = append(r.records, record...)
	}
}

func (s *settled) put(record *Record) {
	value := s.dirty.Put(s.keyOf(record.ID), record)
	n := rangeOf(record.ID)
	s.newest = max(s.newest, n)
	r := &s.recent[n%ranges]
	if r.number != n {
		return
	}
	if r.fingerprints.Len() == maxInRange {
		for i := range s.recent {
			s.recent[i].dropIfLarge()
		}
	}
	r.note(&record.ID, value)
}

// Invariant: at most one range has over maxInRange.
func (r *keyRange) dropIfLarge() {
	if r.fingerprints.Len() > maxInRange {
		*r = keyRange{number: r.number}
	}
}

func (s *settled) home(id *domain.PaymentID) *uint64 {
	return s.recent[rangeOf(*id)%ranges].fingerprints.Home(fingerprintOf(id))
}

// begin has a range take the place of an older one.
func (s *settled) begin(r *keyRange, id domain.PaymentID) {
	r.dropIfLarge()
	if 2*cap(r.records) > 3*len(r.records) { // a burst has passed
		r.records = nil
	}
	r.number = rangeOf(id)
	r.whole = true
	before := &s.recent[(r.number-1)%ranges] // it will have about as many
	r.records = slices.Grow(r.records[:0], len(before.records))
	r.fingerprints.Clear()
	r.fingerprints.Expect(min(before.fingerprints.Len(), maxInRange))
	scan := s.dirty.Keys
	if r.number > s.newest { // as is usual
		scan = s.dirty.KeysOnDisk
	}
	// A liar may have filled this range in advance, so the scan must be able to stop.
	scan(s.keyOf(id)[:1+rangeBytes], func(key []byte) bool {
		r.whole = r.fingerprints.Len() < maxScanned
		r.note(new(domain.PaymentIDOfKey(key[1:])), nil)
		return r.whole
	})
}

func (s *settled) get(id domain.PaymentID, now domain.IDTime) *Record {
	n := rangeOf(id)
	r := &s.recent[n%ranges]
	if newest := uint64(now)>>8 + ahead; r.number != n && newest-n < ranges {
		s.begin(r, id)
	}
	if r.number == n && r.whole {
		at := r.fingerprints.Find(fingerprintOf(&id))
		if at == nil {
			return nil
		}
		if record := new(Record); *at != onDisk {
			record.Fields(rows.Reader(r.records[*at:]))
			if record.ID.Same(id) {
				return record
			}
		}
	}
	if record := new(Record); s.dirty.Get(s.keyOf(id), record) {
		return record
	}
	return nil
}
