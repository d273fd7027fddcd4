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
	// Digests has a hash of each stretch of those bytes, so that a read of part of them need not trust the place.
	Digests string
}

func (p *Copy) Fields(c *codec.Coder) {
	c.String(&p.Place)
	c.Bool(&p.Replicated)
	c.String(&p.Name)
	codec.Int(c, &p.Size)
	c.Fixed(p.SHA256[:])
	c.String(&p.Digests)
}

// An Archival is a replica's word that it has read these copies of a sealed segment back.
// It is kept beside the Segment, and is no part of the chain.
type Archival struct {
	Number uint64
	Copies []Copy
	// Edition counts the times that copies have been replaced or added since.
	Edition uint64
}

func (a *Archival) Fields(c *codec.Coder) {
	codec.Uint(c, &a.Number)
	codec.Slice(c, &a.Copies)
	codec.Uint(c, &a.Edition)
}

// Enough reports whether the copies would outlive the loss of one place, or of one of its disks.
func (a *Archival) Enough() bool {
	return slices.ContainsFunc(a.Copies, func(c Copy) bool { return c.Replicated || c.Place != a.Copies[0].Place })
}

// In returns the copy in a place, if there is one.
func (a *Archival) In(place string) (Copy, bool) {
	i := slices.IndexFunc(a.Copies, func(c Copy) bool { return c.Place == place })
	if i < 0 {
		return Copy{}, false
	}
	return a.Copies[i], true
}

// ArchivalOn returns what a disk says of a segment's copies. It is empty unless the segment is archived there.
func ArchivalOn(disk rows.Disk, number uint64) Archival {
	return archivalIn(rows.NewDirtySet(disk), number)
}

// CopiesOn returns the copies of a segment that is archived on a disk, or none.
func CopiesOn(disk rows.Disk, number uint64) []Copy { return ArchivalOn(disk, number).Copies }

// LastArchival returns that of the last segment that is archived, which may not be on the disk yet.
func (s *Shard) LastArchival() Archival { return archivalIn(s.dirty, s.Catalogue.Archived) }

func archivalIn(all *rows.DirtySet, number uint64) (a Archival) {
	all.Get(rows.Archivals.Key(number), &a)
	return a
}

// noteArchival takes the segments in order, and each one's editions in order. Otherwise a late word could bring back a copy that was replaced.
//
// Invariant (durability): every segment through Archived was read back from two places, or from one that is replicated.
func (s *Shard) noteArchival(a *Archival) {
	k := &s.Catalogue
	switch {
	case a == nil || !a.Enough():
	case a.Edition == 0 && a.Number == k.Archived+1 && a.Number <= k.Sealed.Number:
		k.Archived = a.Number
		s.dirty.Put(rows.Archivals.Key(a.Number), a)
	case a.Number > 0 && a.Number <= k.Archived && a.Edition == archivalIn(s.dirty, a.Number).Edition+1:
		s.dirty.Put(rows.Archivals.Key(a.Number), a)
	}
}
