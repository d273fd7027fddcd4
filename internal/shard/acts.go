package shard

import (
	"crypto/sha256"
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// actPageBytes ends a page of acts early, since one act can name thousands of accounts.
const actPageBytes = 64 << 10

// acts is the record of what operators did, and of who changed delegates. It
// keeps the calls themselves, so a new kind of call needs no code here.
//
// Invariant: a call of those kinds that changes any row is recorded, in the same entry.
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
	_, delegates := c.Request.(*call.SetDelegates)
	return delegates || c.Caller.Operator()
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

func (a *acts) page(list call.ActList, after uint64) *call.Acts {
	page, size := &call.Acts{Count: a.count[list]}, 0
	for after < page.Count && len(page.Acts) < domain.MaxPage && size < actPageBytes {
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

// ScanActs visits one list of acts on a disk, in order, and returns how many there should be.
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
