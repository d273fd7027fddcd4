package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/spare"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// changes gathers one atomic write. It is a rows.Borrower.
type changes struct {
	list  []change
	bytes spare.Chunks // of those that were copied

	// These are for sorting.
	heads, spare []head
	sorted       []change
}

type change struct {
	row       []byte // a key followed by its value
	keyLength int32
	delete    bool
}

func (c change) key() []byte   { return c.row[:c.keyLength] }
func (c change) value() []byte { return c.row[c.keyLength:] }

func (c *changes) reset() {
	c.bytes.Reset()
	clear(c.list) // what was borrowed must not be kept from the collector
	clear(c.sorted)
	c.list = c.list[:0]
}

func (c *changes) Set(key, value []byte) {
	c.Borrow(c.bytes.Join(key, value), len(key))
}

func (c *changes) Borrow(row []byte, keyLength int) {
	c.list = append(rows.Room(c.list, 1), change{row: row, keyLength: int32(keyLength)})
}

func (c *changes) Delete(key []byte) {
	c.Set(key, nil)
	c.list[len(c.list)-1].delete = true
}

// A head is the start of a change's key, with zeros after a short one. It is long enough to tell nearly all payments' ids apart.
type head struct {
	words [3]uint64
	place int // in the list
}

// sort puts the changes in order of key, and keeps only the last to each.
func (c *changes) sort() {
	c.heads = slices.Grow(c.heads[:0], len(c.list))[:len(c.list)]
	c.spare = slices.Grow(c.spare[:0], len(c.list))[:len(c.list)]
	for i, one := range c.list {
		var start [24]byte
		copy(start[:], one.key())
		c.heads[i] = head{[3]uint64{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:]), binary.BigEndian.Uint64(start[16:])}, i}
	}
	c.sortHeads(c.heads, 0)
	sorted := slices.Grow(c.sorted[:0], len(c.list))
	for i := range c.heads {
		if i+1 == len(c.heads) || c.compare(&c.heads[i], &c.heads[i+1]) != 0 {
			sorted = append(sorted, c.list[c.heads[i].place])
		}
	}
	c.list, c.sorted = sorted, c.list
}

func (c *changes) compare(a, b *head) int {
	for i := range a.words {
		if a.words[i] != b.words[i] {
			return cmp.Compare(a.words[i], b.words[i])
		}
	}
	return bytes.Compare(c.list[a.place].key(), c.list[b.place].key())
}

// sortHeads is for heads that agree before a given word. It deals them out by the first eight bits
// in which they differ, and then sorts each pile. Those with equal keys keep their order.
func (c *changes) sortHeads(heads []head, word int) {
	const few = 12
	if len(heads) <= few || word == len(head{}.words) {
		slices.SortFunc(heads, func(a, b head) int { return cmp.Or(c.compare(&a, &b), a.place-b.place) })
		return
	}
	var differing uint64
	for i := range heads {
		differing |= heads[i].words[word] ^ heads[0].words[word]
	}
	if differing == 0 {
		c.sortHeads(heads, word+1)
		return
	}
	shift := uint(max(bits.Len64(differing)-8, 0))
	var next [257]int // for each pile, where its next head goes
	for i := range heads {
		next[int(byte(heads[i].words[word]>>shift))+1]++
	}
	for pile := range 256 {
		next[pile+1] += next[pile]
	}
	for i := range heads {
		pile := byte(heads[i].words[word] >> shift)
		c.spare[next[pile]] = heads[i]
		next[pile]++
	}
	copy(heads, c.spare)
	start := 0
	for _, end := range next[:256] {
		if end-start > 1 {
			c.sortHeads(heads[start:end], word)
		}
		start = end
	}
}

// inFirstBucket returns how many of some sorted changes are to the first one's bucket.
func inFirstBucket(list []change) int {
	first := list[0].key()
	if !isAppended(first) {
		return 1
	}
	return sort.Search(len(list), func(i int) bool { return !bytes.HasPrefix(list[i].key(), first[:bucketBytes]) })
}

func addTo(batch *pebble.Batch, list []change) {
	for _, one := range list {
		// A batch without an index only appends to memory, and cannot fail.
		if one.delete {
			_ = batch.Delete(one.key(), nil)
		} else {
			_ = batch.Set(one.key(), one.value(), nil)
		}
	}
}
