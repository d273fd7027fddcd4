package segment

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/intmap"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// The indexes are lists of entries, sorted by group and then by order, and stored in pages. A page's
// key is that of its last entry, so the first entry at or after any point is in the first page at or after it.
const entriesPerPage = 128

type entry struct {
	group uint64 // a member, an account, or a domain.ReferenceKey
	order uint64 // by account, newestFirst of the posting's time; otherwise its place
	place uint32 // of the posting in the segment, from 0
}

func (e entry) key(index byte) []byte {
	b := append(make([]byte, 0, 17), index)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, e.group), e.order)
}

// code writes or reads the entry as its differences from the one before.
func (e *entry) code(c *codec.Coder, index byte, before entry) {
	group, order, place := e.group-before.group, int64(e.order-before.order), int64(e.place)-int64(before.place)
	codec.Uint(c, &group)
	codec.Int(c, &place)
	if index != byAccount {
		order = place
	} else {
		codec.Int(c, &order)
	}
	*e = entry{before.group + group, before.order + uint64(order), before.place + uint32(place)}
}

// newestFirst turns a time into a number that is lower for later times.
func newestFirst(t domain.WallTime) uint64 { return math.MaxInt64 - uint64(t) }

// An indexer gathers the indexes while the postings are written, in 20 bytes for each, 32 more to sort them, and 24 for a reference.
type indexer struct {
	members    intmap.Map[domain.MemberID, []uint32]
	accounts   [][]mention // in blocks, so that none is copied as they grow
	orders     []uint64    // of each stretch of postings that have one time
	count      uint32
	mentions   int
	references []entry
}

// A mention is an entry of the index by account, in two thirds of the memory.
type mention struct {
	account    uint64
	place, run uint32
}

const mentionsPerBlock = 1024

// add mentions only a run's last posting, since accountEntries would leave out the others.
func (x *indexer) add(r *packed.Run) {
	first := x.count
	x.count += uint32(r.Count)
	places := x.members.At(r.Owner)
	for place := first; place < x.count; place++ {
		*places = append(*places, place)
	}
	if order := newestFirst(r.At); first == 0 || order != x.orders[len(x.orders)-1] {
		x.orders = append(x.orders, order)
	}
	if x.mentions%mentionsPerBlock == 0 {
		x.accounts = append(x.accounts, make([]mention, 0, mentionsPerBlock))
	}
	block := &x.accounts[len(x.accounts)-1]
	*block = append(*block, mention{uint64(r.Account), x.count - 1, uint32(len(x.orders) - 1)})
	x.mentions++
	if r.Remits {
		x.addReferences(r, first)
	}
}

func (x *indexer) addReferences(r *packed.Run, place uint32) {
	for item := range r.List.Items() {
		if reference := item.Remittance.Reference(); reference != "" {
			x.references = append(x.references, entry{domain.ReferenceKey(r.Owner, reference), uint64(place), place})
		}
		place++
	}
}

func (x *indexer) referenceEntries() iter.Seq[entry] {
	slices.SortFunc(x.references, func(a, b entry) int { return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.place, b.place)) })
	return slices.Values(x.references)
}

func (x *indexer) memberEntries(yield func(entry) bool) {
	for _, member := range slices.Sorted(maps.Keys(maps.Collect(x.members.All()))) {
		for _, place := range x.members.Get(member) {
			if !yield(entry{uint64(member), uint64(place), place}) {
				return
			}
		}
	}
}

// accountEntries leaves out a posting if the account has a later one whose time is no later, as it may
// after a clock has been set back. That posting is never the newest at or before any time, and
// the others are in the same order by time as by number.
func (x *indexer) accountEntries(yield func(entry) bool) {
	var last entry
	for i, m := range x.byAccount() {
		e := entry{m.account, x.orders[m.run], m.place}
		if i > 0 && e.group == last.group && e.order <= last.order {
			continue
		}
		last = e
		if !yield(e) {
			return
		}
	}
}

// byAccount returns the mentions in order of account, and each account's last first. It is a radix sort, which keeps the order of equals.
func (x *indexer) byAccount() []mention {
	const bits = 11
	var differing uint64
	slices.Reverse(x.accounts)
	for _, block := range x.accounts {
		slices.Reverse(block)
		for _, m := range block {
			differing |= m.account ^ x.accounts[0][0].account
		}
	}
	var sorted, spare []mention
	for shift := 0; shift == 0 || differing>>shift != 0; shift += bits {
		var next [1<<bits + 1]int // for each digit, where the next mention with it goes
		for _, block := range x.accounts {
			for _, m := range block {
				next[m.account>>shift%(1<<bits)+1]++
			}
		}
		for d := 1; d < len(next); d++ {
			next[d] += next[d-1]
		}
		sorted, spare = slices.Grow(spare[:0], x.mentions)[:x.mentions], sorted
		for _, block := range x.accounts {
			for _, m := range block {
				digit := m.account >> shift % (1 << bits)
				sorted[next[digit]] = m
				next[digit]++
			}
		}
		x.accounts = [][]mention{sorted}
	}
	return sorted
}

func writeIndex(set setFunc, index byte, entries iter.Seq[entry]) error {
	var page codec.Coder
	var last entry
	count := 0
	for e := range entries {
		if count == entriesPerPage {
			if err := set(last.key(index), page.Buffer()); err != nil {
				return err
			}
			page.Reset(page.Buffer()[:0])
			last = entry{}
			count = 0
		}
		e.code(&page, index, last)
		last = e
		count++
	}
	if count == 0 {
		return nil
	}
	return set(last.key(index), page.Buffer())
}

// places yields the places in one group of an index, starting at an order.
func (s *Segment) places(index byte, group, order uint64) iter.Seq2[uint32, error] {
	return func(yield func(uint32, error) bool) {
		for page, err := range s.table.scan(entry{group: group, order: order}.key(index), []byte{index + 1}) {
			if err != nil {
				yield(0, err)
				return
			}
			var e entry
			for c := codec.Reader(page.value); len(c.Buffer()) > 0; {
				e.code(c, index, e)
				switch {
				case c.Err() != nil:
					yield(0, damaged("a page of an index: %v", c.Err()))
					return
				case e.group > group:
					return
				case e.group == group && e.order >= order && !yield(e.place, nil):
					return
				}
			}
		}
	}
}
