package sim

import (
	"bytes"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// These rules check that a value is written only in turn and by its holder, and that a deleted one stays away and takes no room.

// A cell is the life of one of a resource's values.
type cell struct {
	present domain.Value
	past    []domain.Value
	// deletedUnder is the resource's newest token when the value was last deleted.
	deletedUnder domain.Token
}

func (c *cell) set(v domain.Value) {
	c.past = append(c.past, c.present)
	c.present = v
}

func sameValue(a, b domain.Value) bool {
	return a.Version == b.Version && a.Token == b.Token && a.Deleted == b.Deleted && bytes.Equal(a.Data, b.Data)
}

// mayShow reports whether a value may be read as another. A tombstone may have been removed.
func mayShow(written, read domain.Value) bool {
	return sameValue(written, read) || written.Deleted && read.Version == 0
}

func (r *leaseRules) judgeRead(get *call.Get) func(call.Answer) {
	c := &r.resource(get.Resource).cells[get.Cell]
	older := len(c.past)
	return func(answer call.Answer) {
		v, ok := answer.(*domain.Value)
		if ok && !mayShow(c.present, *v) && !slices.ContainsFunc(c.past[older:], func(w domain.Value) bool { return mayShow(w, *v) }) {
			r.world.fail("fresh reads", "cell %d of %v was read as %+v, which it has not been since the call was sent", get.Cell, get.Resource, *v)
		}
	}
}

func (r *leaseRules) written(put *call.Put) {
	res := r.resource(put.Resource)
	c := &res.cells[put.Cell]
	if g := res.grants[put.Token]; g != nil && put.Cell != 0 && put.Cell != domain.CellOf(g.Slot) {
		r.world.fail("exclusion", "cell %d of %v was written by the holder of slot %d", put.Cell, res.name, g.Slot)
	}
	switch afresh := c.present.Deleted && put.Version == 1; {
	case sameValue(c.present, put.Value):
		return
	case afresh && put.Token <= c.deletedUnder:
		r.world.fail("late calls", "cell %d of %v began again under token %d, which had seen it before it was deleted", put.Cell, res.name, put.Token)
	case !afresh && put.Version != c.present.Version+1:
		r.world.fail("exclusion", "version %d of %v was written over version %d", put.Version, res.name, c.present.Version)
	}
	c.set(put.Value)
	r.world.counts["puts"]++
	if put.Deleted {
		c.deletedUnder = res.newest
		r.world.counts["values deleted"]++
	}
}

// deleted notes that a pool has gone, with its values. A lease that is still current would find itself a late writer.
func (r *leaseRules) deleted(res *resource) {
	for i := range res.cells {
		if c := &res.cells[i]; c.present.Version != 0 && !c.present.Deleted {
			c.set(domain.Value{Deleted: true})
			c.deletedUnder = res.newest
			r.world.counts["values deleted with their pool"]++
		}
	}
}

func (r *leaseRules) checkValues(t *truth, res *resource, state *domain.ResourceState) {
	for i, c := range res.cells {
		switch kept := *t.Leases.Get(res.name, domain.Cell(i)); {
		case !mayShow(c.present, kept):
			r.world.fail("exclusion", "cell %d of %v is %+v, and was last written as %+v", i, res.name, kept, c.present)
		case kept.Deleted && state.HolderCount+state.Draining == 0:
			r.world.fail("leaks", "cell %d of %v keeps a tombstone, and nobody holds it", i, res.name)
		}
	}
}
