package peer

import (
	"crypto/sha256"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Between a shard's replicas, about the archive.
type (
	// CopiesQuery asks whether another replica can open copies that the sender has made of a segment.
	CopiesQuery struct {
		Hash   [sha256.Size]byte
		Copies []shard.Copy
	}
	// CopiesSeen answers that it can, and names the first of them. If it cannot, it says nothing.
	CopiesSeen struct{ Name string }
	// CopiesMended asks whichever replica leads to log a later edition.
	CopiesMended struct{ shard.Archival }
	// SegmentWritten says that the sender has made a file with this SHA-256 out of its own rows, which have this hash. It is of version 4.
	SegmentWritten struct{ Hash, File [sha256.Size]byte }
)

func (m *CopiesQuery) Fields(c *codec.Coder) {
	c.Fixed(m.Hash[:])
	codec.Slice(c, &m.Copies)
}

func (m *CopiesSeen) Fields(c *codec.Coder) { c.String(&m.Name) }

func (m *SegmentWritten) Fields(c *codec.Coder) {
	c.Fixed(m.Hash[:])
	c.Fixed(m.File[:])
}
