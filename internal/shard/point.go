package shard

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A Point is a moment in a shard's history: just after so many entries.
// The last entry's date, in nanoseconds, tells two histories of the same length apart.
type Point struct {
	Entries uint64          `json:"entries"`
	Clock   domain.IDTime   `json:"clock"`
	Wall    domain.WallTime `json:"wall"`
}

func (p *Point) Fields(c *codec.Coder) {
	codec.Uint(c, &p.Entries)
	codec.Uint(c, &p.Clock)
	codec.Int(c, &p.Wall)
}

// After returns the point to which the next entry leads.
func (p Point) After(e *Entry) Point { return Point{p.Entries + 1, max(p.Clock, e.IDClock), e.Wall} }

// Point returns how far the shard has come.
func (s *Shard) Point() Point { return Point{s.Progress.Entries, s.Catalogue.IDClock, s.Now.Wall} }

// PointOf returns how far the shard on a disk has come.
func PointOf(disk rows.Disk) Point { return globalsOf(disk).Point() }

// StampOf returns that of the last entry which the shard on a disk has applied.
func StampOf(disk rows.Disk) domain.Stamp { return globalsOf(disk).Now }

// globalsOf returns a shard that has only what the disk's own row and its catalogue say.
func globalsOf(disk rows.Disk) *Shard {
	s := &Shard{Catalogue: *CatalogueOf(disk)}
	rows.NewDirtySet(disk).Get(shardKey, s)
	return s
}

// A Shipment is a leader's word on how much of the log is in the place of the backups.
// It is logged, so that every replica keeps the rest, and the next leader goes on from there.
type Shipment struct {
	// Index is that of the last entry that was shipped, in Raft's log. It is 0 if none was.
	Index uint64
	To    Point
	// Restorable is the latest time to which a base and the logs were known to bring the shard, or 0.
	Restorable domain.IDTime
}

func (s *Shipment) Fields(c *codec.Coder) {
	codec.Uint(c, &s.Index)
	s.To.Fields(c)
	codec.Uint(c, &s.Restorable)
}
