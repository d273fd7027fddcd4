package store

import (
	"bytes"
	"cmp"
	"errors"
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
	delete          bool
}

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

// commit sorts the changes first, because Pebble takes keys in order much faster.
func (c *changes) commit(db *pebble.DB) error {
	key := func(of change) []byte { return c.bytes[of.key:of.value] }
	slices.SortFunc(c.list, func(a, b change) int { return cmp.Or(bytes.Compare(key(a), key(b)), cmp.Compare(a.key, b.key)) })
	batch := db.NewBatchWithSize(len(c.bytes) + 8*len(c.list) + 16)
	for i, one := range c.list {
		// A batch without an index only appends to memory, and cannot fail.
		switch {
		case i+1 < len(c.list) && bytes.Equal(key(one), key(c.list[i+1])):
		case one.delete:
			_ = batch.Delete(key(one), nil)
		default:
			_ = batch.Set(key(one), c.bytes[one.value:one.end], nil)
		}
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}
