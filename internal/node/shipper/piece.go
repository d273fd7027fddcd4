// Package shipper copies a shard's log to the place of its backups, a piece each second.
//
// No entry has a lower id clock than an entry that it depends on, in any shard. So for any time,
// the entries below it are a consistent cut, and each shard can ship without asking the others.
package shipper

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A Span is the stretch of a log that takes a shard from one point to another.
type Span struct {
	// Life is the generation that names the shard's life.
	Life     domain.Generation
	From, To shard.Point
	// Shards is the count to which the shard's own splits have led by To, or 0.
	Shards int
}

// Continues reports whether the span has the entry that follows a point in a life. Spans may
// overlap, since a new leader ships again what it does not know to have arrived.
func (s Span) Continues(life domain.Generation, p shard.Point) bool {
	within := s.From.Entries < p.Entries && p.Entries < s.To.Entries && s.From.Clock <= p.Clock && p.Clock <= s.To.Clock
	return s.Life == life && (s.From == p || within)
}

// A Piece is a span's entries, as the log encodes them.
type Piece struct {
	Span
	Entries [][]byte
}

func (p *Piece) Fields(c *codec.Coder) {
	codec.Uint(c, &p.Life)
	p.From.Fields(c)
	p.To.Fields(c)
	codec.Int(c, &p.Shards)
	codec.Each(c, &p.Entries, (*codec.Coder).Bytes)
}
