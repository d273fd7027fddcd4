package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// changes gathers one atomic write. It is a rows.Writer.
type changes struct {
	bytes []byte
	list  []change
}

// A change is a key followed by its value, in bytes.
type change struct {
	key, value, end int
	// head is the start of its key, with zeros after a short one. That settles most comparisons.
	head   [2]uint64
	delete bool
}

func (c *changes) key(of change) []byte   { return c.bytes[of.key:of.value] }
func (c *changes) value(of change) []byte { return c.bytes[of.value:of.end] }

func (c *changes) reset() {
	c.bytes = c.bytes[:0]
	c.list = c.list[:0]
}

func (c *changes) Set(key, value []byte) {
	at := len(c.bytes)
	c.bytes = rows.Room(c.bytes, len(key)+len(value))
	c.list = rows.Room(c.list, 1)
	c.bytes = append(append(c.bytes, key...), value...)
	c.list = append(c.list, change{key: at, value: at + len(key), end: len(c.bytes)})
}

func (c *changes) Delete(key []byte) {
	c.Set(key, nil)
	c.list[len(c.list)-1].delete = true
}

// sort puts the changes in order of key, and keeps only the last to each.
func (c *changes) sort() {
	for i := range c.list {
		var head [16]byte
		copy(head[:], c.key(c.list[i]))
		c.list[i].head = [2]uint64{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:])}
	}
	slices.SortFunc(c.list, func(a, b change) int {
		switch {
		case a.head[0] != b.head[0]:
			return cmp.Compare(a.head[0], b.head[0])
		case a.head[1] != b.head[1]:
			return cmp.Compare(a.head[1], b.head[1])
		}
		return cmp.Or(bytes.Compare(c.key(a), c.key(b)), cmp.Compare(b.key, a.key))
	})
	c.list = slices.CompactFunc(c.list, func(a, b change) bool { return a.head == b.head && bytes.Equal(c.key(a), c.key(b)) })
}

// inFirstBucket returns how many of some sorted changes are to the first one's bucket.
func (c *changes) inFirstBucket(list []change) int {
	n := 1
	for n < len(list) && list[n].head[0] == list[0].head[0] && len(c.key(list[0])) >= bucketBytes {
		n++
	}
	return n
}

func (c *changes) addTo(batch *pebble.Batch, list []change) {
	for _, one := range list {
		// A batch without an index only appends to memory, and cannot fail.
		if one.delete {
			_ = batch.Delete(c.key(one), nil)
		} else {
			_ = batch.Set(c.key(one), c.value(one), nil)
		}
	}
}
