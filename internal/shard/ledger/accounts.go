package ledger

import (
	"math/bits"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// An account has no pointers, so the collector never reads the millions of them.
type account struct {
	id domain.AccountID
	// These are the settings, spelt out so that marks takes no room.
	Owner          domain.MemberID
	Currency       domain.Currency
	marks          Marks
	Floor, Opening int64

	// Invariant: balance - held >= Floor. A debit that was prepared can
	// therefore always commit.
	balance domain.Sum
	// Invariant (atomicity): these are the sums of the prepared debits and credits.
	// They are not stored, but rebuilt from the prepared parts.
	held, incoming domain.Sum

	lastPosting      uint64
	delegates        setID
	delegatesVersion domain.Revision
}

func newAccount(id domain.AccountID, s domain.AccountSettings, delegates setID) account {
	return account{id: id, Owner: s.Owner, Currency: s.Currency, Floor: s.Floor, Opening: s.Opening, delegates: delegates}
}

func (a *account) settings() domain.AccountSettings {
	return domain.AccountSettings{Owner: a.Owner, Currency: a.Currency, Floor: a.Floor, Opening: a.Opening}
}

// A Ref is the place of an account that has been found, so that it need not be found again. It is never stored.
type Ref uint32

const blockSize = 1024

// accounts are numbered by place, from 0, in the order in which they were opened.
type accounts struct {
	// These are slices, since Go tests a pointer to an array for nil by reading its first byte, which would be one more cache miss.
	blocks [][]account
	count  int
	// An open-addressed index, at most three quarters full. Nearly every look-up
	// misses the processor's caches, and this takes one miss where a map takes three.
	index  []indexSlot
	warmed uint64 // keeps the compiler from dropping Warm's reads
	likely []int  // scratch space
}

type indexSlot struct {
	hash  uint32
	place uint32 // plus 1; 0 in a free slot
}

func hashOf(id domain.AccountID) uint32 {
	hi, lo := bits.Mul64(uint64(id)^0xa0761d6478bd642f, 0x9e3779b97f4a7c15)
	return uint32((hi ^ lo) >> 32)
}

// home keeps the slots in order of hash, so that growing the index reads and writes in order.
func (s *accounts) home(hash uint32) int { return int(uint64(hash) * uint64(len(s.index)) >> 32) }

func (s *accounts) at(place int) *account {
	return &s.blocks[uint(place)/blockSize][uint(place)%blockSize]
}

// placeOf returns an account's place, or -1.
func (s *accounts) placeOf(id domain.AccountID) int {
	hash := hashOf(id)
	for i := s.home(hash); s.count > 0 && s.index[i].place != 0; i = (i + 1) & (len(s.index) - 1) {
		if slot := s.index[i]; slot.hash == hash && s.at(int(slot.place-1)).id == id {
			return int(slot.place - 1)
		}
	}
	return -1
}

func (s *accounts) locate(id domain.AccountID) (*account, Ref) {
	if place := s.placeOf(id); place >= 0 {
		return s.at(place), Ref(place)
	}
	return nil, 0
}

func (s *accounts) find(id domain.AccountID) *account {
	a, _ := s.locate(id)
	return a
}

// again returns an account that has been found before. A sweep may have moved it since.
func (s *accounts) again(ref Ref, id domain.AccountID) *account {
	if int(ref) < s.count && s.at(int(ref)).id == id {
		return s.at(int(ref))
	}
	return s.find(id)
}

// slotOf returns where the index has a place.
func (s *accounts) slotOf(place int) int {
	i := s.home(hashOf(s.at(place).id))
	for s.index[i].place != uint32(place+1) {
		i = (i + 1) & (len(s.index) - 1)
	}
	return i
}

// remove gives an account's place to the last one.
func (s *accounts) remove(place int) {
	hole, last, wrap := s.slotOf(place), s.count-1, len(s.index)-1
	s.index[s.slotOf(last)].place = uint32(place + 1)
	s.index[hole] = indexSlot{}
	for i := (hole + 1) & wrap; s.index[i].place != 0; i = (i + 1) & wrap { // these may have been put beyond it
		slot := s.index[i]
		s.index[i] = indexSlot{}
		s.insert(slot)
	}
	*s.at(place) = *s.at(last)
	s.count = last
	s.blocks = slices.Delete(s.blocks, (s.count+blockSize-1)/blockSize, len(s.blocks))
}

func (s *accounts) add(a account) (place int) {
	if 4*s.count >= 3*len(s.index) {
		old := s.index
		s.index = make([]indexSlot, max(16, 2*len(old)))
		for _, slot := range old {
			if slot.place != 0 {
				s.insert(slot)
			}
		}
	}
	s.addUnindexed(a)
	s.insert(indexSlot{hashOf(a.id), uint32(s.count)})
	return s.count - 1
}

// addUnindexed is for loading, which ends with buildIndex.
func (s *accounts) addUnindexed(a account) {
	if s.count%blockSize == 0 {
		s.blocks = append(s.blocks, make([]account, blockSize))
	}
	*s.at(s.count) = a
	s.count++
}

// buildIndex makes the index at its final size. It first reads the slots for a block of accounts, so that their cache misses overlap.
func (s *accounts) buildIndex() {
	size := 16
	for 4*s.count > 3*size {
		size *= 2
	}
	s.index = make([]indexSlot, size)
	clear(s.index) // or each page of memory would be mapped twice: to be read, and then to be written
	for first := 0; first < s.count; first += blockSize {
		end := min(first+blockSize, s.count)
		for place := first; place < end; place++ {
			s.warmed += uint64(s.index[s.home(hashOf(s.at(place).id))].place)
		}
		for place := first; place < end; place++ {
			s.insert(indexSlot{hashOf(s.at(place).id), uint32(place + 1)})
		}
	}
}

func (s *accounts) insert(slot indexSlot) {
	i := s.home(slot.hash)
	for s.index[i].place != 0 {
		i = (i + 1) & (len(s.index) - 1)
	}
	s.index[i] = slot
}

// Warm brings accounts into the processor's cache: some that have yet to be found, and some that have been.
// Their misses then overlap, instead of each stalling the payment that needs it.
func (s *accounts) Warm(ids []domain.AccountID, found []Ref) {
	if s.count == 0 {
		return
	}
	var sum uint64
	for _, id := range ids {
		sum += uint64(s.index[s.home(hashOf(id))].place)
	}
	for _, ref := range found {
		sum += s.at(min(int(ref), s.count-1)).warm()
	}
	s.likely = s.likely[:0]
	for _, id := range ids {
		s.likely = append(s.likely, max(s.likelyPlace(hashOf(id)), 0))
	}
	for _, place := range s.likely {
		sum += s.at(place).warm()
	}
	s.warmed += sum
}

// warm reads both of an account's cache lines.
func (a *account) warm() uint64 { return uint64(a.id) + uint64(a.delegatesVersion) }

func (s *accounts) likelyPlace(hash uint32) int {
	i := s.home(hash)
	for s.index[i].place != 0 && s.index[i].hash != hash {
		i = (i + 1) & (len(s.index) - 1)
	}
	return int(s.index[i].place) - 1
}
