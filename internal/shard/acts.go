package shard

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// actPageBytes ends a page of acts early, since one act can name thousands of accounts.
const actPageBytes = 64 << 10

// acts is the record of what operators did, and of who changed delegates or confinements. It
// keeps the calls themselves, so a new kind of call needs no code here.
//
// Invariant: a call of those kinds that changes any row is recorded, in the same entry.
//
// Members can make acts without end, so theirs are sealed as payments are. Audits read the operators', which stay.
type acts struct {
	dirty *rows.DirtySet
	count [2]uint64 // by list
}

var actsKey = rows.Globals.Key('k')

func (a *acts) Fields(c *codec.Coder) {
	codec.Uint(c, &a.count[call.ByOperators])
	codec.Uint(c, &a.count[call.ByMembers])
}

func (a *acts) load(dirty *rows.DirtySet) {
	a.dirty = dirty
	dirty.Get(actsKey, a)
}

func (a *acts) checkpoint(w rows.Writer) { a.dirty.Write(w, actsKey, a) }

func (a *acts) next(list call.ActList) uint64 { return a.count[list] + 1 }

func isAct(c call.Call) bool {
	switch c.Request.(type) {
	case *call.SetDelegates, *call.SetGuard, *call.SetScreening, *call.SetDailyLimit, *call.SetConfinement:
		return true
	}
	return c.Caller.Operator()
}

// record keeps a call that was not refused, unless it is a repeat that changed nothing.
// An operator's call is kept the first time even if it changed no row: a cut changes none, nor does a drain.
func (a *acts) record(c call.Call, changedRows bool, at domain.WallTime) {
	if !c.Caller.Operator() {
		if changedRows {
			a.append(call.ByMembers, c, at)
		}
		return
	}
	if r, is := c.Request.(*call.Activate); is && r.Recorded != nil { // those are members' payments, and may be millions
		bare := *r
		bare.Recorded = nil
		c.Request = &bare
	}
	if r, is := c.Request.(*call.SetLayout); is { // its Changes say enough
		c.Request = &call.SetLayout{Layout: call.Layout{Edition: r.Edition}, Changes: r.Changes}
	}
	digest := sha256.Sum256(codec.Append(nil, &c))
	key := append(rows.ActDigests.Key(), digest[:]...)
	if changedRows || !a.dirty.Get(key, new(ActNumber)) {
		number := ActNumber(a.append(call.ByOperators, c, at))
		a.dirty.Put(key, &number)
	}
}

// An ActNumber is the row that finds an act by its digest.
type ActNumber uint64

func (n *ActNumber) Fields(c *codec.Coder) { codec.Uint(c, n) }

func (a *acts) append(list call.ActList, c call.Call, at domain.WallTime) (number uint64) {
	a.count[list]++
	number = a.count[list]
	a.dirty.Put(rows.Acts.Key(uint64(list), number), &call.Act{Number: number, At: at, Call: c})
	return number
}

// MemberActKey returns the key of the row of a member's act.
func MemberActKey(number uint64) []byte { return rows.Acts.Key(uint64(call.ByMembers), number) }

// In a segment, acts follow the payments, under keys that begin with the highest time. No floor is above that, so no sealed payment has it.
var sealedActPrefix = binary.BigEndian.AppendUint64(nil, math.MaxUint64)

// SealedActKey returns the key that a member's act has in its segment.
func SealedActKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(sealedActPrefix), number)
}

// IsSealedAct reports whether a key in a segment is an act's, and not a payment's.
func IsSealedAct(key []byte) bool { return bytes.HasPrefix(key, sealedActPrefix) }

// HasRoom reports whether a page of acts may have another, given the size of its rows so far.
func HasRoom(page *call.Acts, size int) bool {
	return len(page.Acts) < domain.MaxPage && size < actPageBytes
}

func (s *Shard) listActs(r *call.ListActs) call.Answer {
	life := s.Catalogue.Lives.Current()
	after, ok := r.Place(life)
	if !ok {
		return domain.Refuse(domain.Lost, "this cursor is from before a restore or an accepted loss, which may have given its acts' numbers to others: read the list again from 0")
	}
	after = max(after, s.growth.Birth().Acts[r.List]) // its parent lists the earlier ones
	if r.List == call.ByMembers && after < s.Catalogue.Sealed.Acts {
		return &call.InHistory{Acts: s.acts.count[r.List], Life: life}
	}
	page := s.acts.page(r.List, after)
	page.EndIn(life, after)
	return page
}

func (a *acts) page(list call.ActList, after uint64) *call.Acts {
	page, size := &call.Acts{Count: a.count[list]}, 0
	for after < page.Count && HasRoom(page, size) {
		after++
		var act call.Act
		if !a.dirty.Get(rows.Acts.Key(uint64(list), after), &act) {
			panic(rows.Failure{Err: fmt.Errorf("act %d of list %d is missing: %w", after, list, rows.ErrCorrupt)})
		}
		page.Acts = append(page.Acts, act)
		size += len(codec.Append(nil, &act))
	}
	return page
}

// ScanActs visits one list of acts on a disk, in order, and returns how many there have ever been.
func ScanActs(disk rows.Disk, list call.ActList, visit func(call.Act)) (count uint64) {
	disk.Scan(rows.Acts.Key(uint64(list)), func(key, value []byte) {
		var act call.Act
		rows.Decode(key, value, &act)
		visit(act)
	})
	var a acts
	a.load(rows.NewDirtySet(disk))
	return a.count[list]
}

// CountActs returns how many acts each list has.
func (s *Shard) CountActs() [2]uint64 { return s.acts.count }

// ActsSince returns those that have been recorded since CountActs gave a count. None of them may have been sealed.
func (s *Shard) ActsSince(count [2]uint64) (since []call.Act) {
	for list, after := range count {
		for after < s.acts.count[list] {
			page := s.acts.page(call.ActList(list), after)
			since = append(since, page.Acts...)
			after += uint64(len(page.Acts))
		}
	}
	return since
}
