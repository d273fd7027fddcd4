package peer

import (
	"crypto/sha256"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// The messages of package copier.
type (
	// BurstWanted asks for about so many bytes of an item. With a Size of 0 it asks only for an empty piece.
	BurstWanted struct {
		Item    Item
		At      []byte // a place in the item, which is empty for its start
		Request uint64 // numbers the sender's requests
		Size    int
		Offset  int // leaves out the start of the burst, which has arrived. In a piece, it is where that begins.
	}
	// Piece is one part of the answer.
	Piece struct {
		BurstWanted
		Bytes []byte
		// The piece that ends a burst says where the next begins, and whether there is none.
		EndsBurst, Last bool
		Next            []byte
		Checksum        uint64 // of the burst
		Lacking         bool   // the sender cannot read the item
	}
)

// An Item is what replicas copy from each other: a segment's file, or else the view of a snapshot's rows.
type Item struct {
	Segment     uint64
	Hash        [sha256.Size]byte
	Index, View uint64
}

// Fallbacks is the item that stands for a replica's fallbacks, from version 4. No snapshot has its index.
var Fallbacks = Item{}

// IsSegment tells which.
func (i Item) IsSegment() bool { return i.Segment != 0 }

func (i *Item) Fields(c *codec.Coder) {
	codec.Uint(c, &i.Segment)
	if i.IsSegment() {
		c.Fixed(i.Hash[:])
	}
	codec.Uint(c, &i.Index)
	codec.Uint(c, &i.View)
}

func (m *BurstWanted) Fields(c *codec.Coder) {
	m.Item.Fields(c)
	c.Bytes(&m.At)
	codec.Uint(c, &m.Request)
	codec.Int(c, &m.Size)
	codec.Int(c, &m.Offset)
}

func (m *Piece) Fields(c *codec.Coder) {
	m.BurstWanted.Fields(c)
	c.Bytes(&m.Bytes)
	c.Bool(&m.EndsBurst)
	c.Bool(&m.Last)
	c.Bytes(&m.Next)
	codec.Uint(c, &m.Checksum)
	c.Bool(&m.Lacking)
}
