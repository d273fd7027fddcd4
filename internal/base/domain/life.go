package domain

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// A LifeID names the log that a shard's replicas began together, after all were formatted or restored. The terms, indexes
// and sums of two such logs say nothing about each other. Ids have no order, and 0 is none.
type LifeID uint64

// LifeOf returns the id of the log that begins on the disks with these format nonces.
func LifeOf(nonces []uint64) LifeID {
	var list []byte
	for _, nonce := range nonces {
		list = binary.BigEndian.AppendUint64(list, nonce)
	}
	sum := sha256.Sum256(list)
	return LifeID(binary.BigEndian.Uint64(sum[:]) | 1)
}

// Differs reports whether two ids are of different lives. What has no life yet can join any.
func (id LifeID) Differs(other LifeID) bool { return id != 0 && other != 0 && id != other }

// A Life is a shard's history from one restore, or one accepted loss, to the next. The same servers may be restored from the same
// backup twice, so only the generation of the activation that follows tells two lives apart. The first life's is 0.
// If an activation misses some shards, their lives are named by the next, so compare only those of one shard.
type Life struct {
	Generation Generation
	// After is how many postings it inherited. A life that was lost gave the later numbers to other postings.
	After uint64
}

func (l *Life) Fields(c *codec.Coder) {
	codec.Uint(c, &l.Generation)
	codec.Uint(c, &l.After)
}

// TermLeap is more elections than a replica can have missed. A shard's terms rise by so much when a loss is accepted.
const TermLeap = 1 << 20

// An accepted loss takes no generation. Its life is named as the one before, plus lossStep. A cursor has room for maxLosses of those.
const lossStep, maxLosses = 1000, 15

// AfterLoss returns the name of the life that an accepted loss begins. It reports false if there is none left.
func (g Generation) AfterLoss() (Generation, bool) { return g + lossStep, g/lossStep < maxLosses }

// FollowsLoss reports whether the life of this name began with an accepted loss.
func (g Generation) FollowsLoss() bool { return g >= lossStep }

// BeforeLosses returns the generation of the activation that led to the life of this name.
func (g Generation) BeforeLosses() Generation { return g % lossStep }

// LaterLife reports whether the life of this name began after another of the same shard.
func (g Generation) LaterLife(than Generation) bool {
	return cmp.Or(cmp.Compare(g.BeforeLosses(), than.BeforeLosses()), cmp.Compare(g, than)) > 0
}

// Lives are those that led to a shard, oldest first, without the first.
type Lives []Life

// Current returns the generation that names the present life.
func (lives Lives) Current() Generation {
	if len(lives) == 0 {
		return 0
	}
	return lives[len(lives)-1].Generation
}

// Honours reports whether a cursor stands at the same place in the present life as in the one that gave it out.
func (lives Lives) Honours(cursor uint64) bool {
	life, posting := SplitCursor(cursor)
	next := slices.IndexFunc(lives, func(l Life) bool { return l.Generation == life }) + 1
	return life == lives.Current() || (life == 0 || next > 0) && posting <= lives[next].After
}

// cursorShift leaves room for a thousand years of a shard's postings at peak.
const cursorShift = 48

// CursorAt returns a cursor of a feed or a statement: a posting's number, and above it the life that gives it out.
func CursorAt(life Generation, posting uint64) uint64 { return uint64(life)<<cursorShift | posting }

// SplitCursor undoes CursorAt.
func SplitCursor(cursor uint64) (life Generation, posting uint64) {
	return Generation(cursor >> cursorShift), cursor % (1 << cursorShift)
}

// SameLife reports whether one life gave out two cursors.
func SameLife(a, b uint64) bool { return a>>cursorShift == b>>cursorShift }
