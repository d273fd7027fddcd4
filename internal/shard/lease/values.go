package lease

import (
	"bytes"
	"encoding/binary"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A resource has one value that any of its holders may write, and one for each slot, which only that slot's holder may.
//
// A write names its lease and the next version, and either keeps a late copy of it out. A deleted value must
// therefore keep its version for as long as a lease that may write it lasts, and no longer. Otherwise: a
// holder writes version 1, and deletes it; a copy of that write arrives, and the value is back.
// So a deletion is written as a tombstone, which sweep removes when those leases have ended.

// cellSuffix is how many bytes follow the resource in a valueKey.
const cellSuffix = 5

// valueKey puts a zero after the resource, since no name has one.
func valueKey(r domain.Resource, cell domain.Cell) []byte {
	return binary.BigEndian.AppendUint32(append(r.AppendKey(rows.Values.Key()), 0), uint32(cell))
}

func exists(v *domain.Value) bool { return v.Version != 0 && !v.Deleted }

// A ValueRow is a value, and the member that it counts against.
type ValueRow struct {
	value  domain.Value
	member domain.MemberID
}

func (v *ValueRow) Fields(c *codec.Coder) {
	v.value.Fields(c)
	codec.Uint(c, &v.member)
}

// footprint leaves tombstones free, since there are at most two for each lease.
func (v *ValueRow) footprint(r domain.Resource) footprint {
	if !exists(&v.value) {
		return footprint{}
	}
	return footprint{v.member, RowSize(r, len(v.value.Data))}
}

func (t *Table) valueRow(r domain.Resource, cell domain.Cell) *ValueRow {
	row := new(ValueRow)
	t.dirty.Get(valueKey(r, cell), row)
	return row
}

// Get returns one of a resource's values.
func (t *Table) Get(r domain.Resource, cell domain.Cell) *domain.Value {
	return &t.valueRow(r, cell).value
}

// Put writes the next version of one of a resource's values, under a lease.
func (t *Table) Put(r domain.Resource, cell domain.Cell, writer domain.TerminalID, v domain.Value) *domain.Problem {
	c, problem := t.current(domain.Fence{Resource: r, Token: v.Token, Holder: writer})
	if problem != nil {
		return problem
	}
	if cell != 0 && cell != domain.CellOf(c.slot) {
		return domain.Refuse(domain.NotHolder, "token %d on %s is for slot %d: only a slot's holder may write its value", v.Token, r, c.slot)
	}
	before := t.valueRow(r, cell)
	old := &before.value
	switch {
	case old.Version == v.Version && old.Token == v.Token && old.Deleted == v.Deleted && bytes.Equal(old.Data, v.Data):
		return nil // a retry
	case old.Version+1 != v.Version:
		return domain.Refuse(domain.VersionConflict, "%s is at version %d: read it, and write version %d", r, old.Version, old.Version+1).At(old.Version)
	}
	row := &ValueRow{v, r.Owner}
	if r.Account != 0 {
		row.member = writer.Member()
	}
	if problem := t.resize(before.footprint(r), row.footprint(r)); problem != nil {
		return problem
	}
	t.dirty.Put(valueKey(r, cell), row)
	t.Use(c.token)
	if v.Deleted {
		c.sweeps = true
		t.dirty.Touch(c)
	}
	if p := c.pool; cell > domain.CellOf(0) && !p.filled.has(c.slot) { // only a declared pool has a second slot
		p.filled.add(c.slot)
		t.declarations.put(r, &p.declaration, !p.declared)
	}
	return nil
}

// sweep removes the tombstones that a lease, which has given up its slot, was the last to need.
func (t *Table) sweep(c *claim) {
	if !c.sweeps {
		return
	}
	r, others := c.pool.resource, c.pool.leases
	if own := domain.CellOf(c.slot); t.Get(r, own).Deleted {
		t.dirty.Delete(valueKey(r, own))
	}
	switch {
	case !t.Get(r, 0).Deleted:
	case len(others) == 0:
		t.dirty.Delete(valueKey(r, 0))
	default:
		newest := others[len(others)-1]
		newest.sweeps = true
		t.dirty.Touch(newest)
	}
}
