package shard

import (
	"crypto/sha256"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A Copy is a segment's file in one place of the archive. spec/archive.pml has the model.
type Copy struct {
	Place      string // as the cluster file names it
	Replicated bool   // the operator had declared that the place keeps several copies itself
	Name       string
	Size       int64
	SHA256     [sha256.Size]byte // of the file's bytes
}

func (p *Copy) Fields(c *codec.Coder) {
	c.String(&p.Place)
	c.Bool(&p.Replicated)
	c.String(&p.Name)
	codec.Int(c, &p.Size)
	c.Fixed(p.SHA256[:])
}

// An Archival is a leader's word that it has read these copies of a sealed segment back.
// It is kept beside the Segment, and is no part of the chain.
type Archival struct {
	Number uint64
	Copies []Copy
}

func (a *Archival) Fields(c *codec.Coder) {
	codec.Uint(c, &a.Number)
	codec.Slice(c, &a.Copies)
}

// Enough reports whether the copies would outlive the loss of one place, or of one of its disks.
func (a *Archival) Enough() bool {
	return slices.ContainsFunc(a.Copies, func(c Copy) bool { return c.Replicated || c.Place != a.Copies[0].Place })
}

// CopiesOn returns the copies of a segment that is archived on a disk, or none.
func CopiesOn(disk rows.Disk, number uint64) []Copy {
	var a Archival
	rows.NewDirtySet(disk).Get(rows.Archivals.Key(number), &a)
	return a.Copies
}

// noteArchival takes only the first word on each segment, and takes those in order.
//
// Invariant (durability): every segment through Archived was read back from two places, or from one that is replicated.
func (s *Shard) noteArchival(a *Archival) {
	k := &s.Catalogue
	if a != nil && a.Number == k.Archived+1 && a.Number <= k.Sealed.Number && a.Enough() {
		k.Archived = a.Number
		s.dirty.Put(rows.Archivals.Key(a.Number), a)
	}
}
