package lease

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Keep forgets the claims on the resources that a split has given to the other half, without ending them.
// Both halves keep the counters, so on each the tokens go on rising and no waiter changes its place.
func (t *Table) Keep(owns func(domain.Resource) bool) {
	for resource, p := range t.active {
		if owns(resource) {
			continue
		}
		delete(t.active, resource)
		for _, c := range slices.Concat(p.leases, p.waiters) {
			delete(t.leases, c.token)
			t.uncount(c)
		}
	}
	for k, c := range t.aside {
		if !owns(k.Resource) {
			t.uncount(c)
		}
	}
}

// FirstStored returns where SweepStored begins.
func FirstStored() []byte { return rows.Pools.Key() }

// SweepStored looks at so many declarations or values, from a key on. It removes the other half's,
// and gives their members the room back. It returns where to go on, or nil.
func (t *Table) SweepStored(from []byte, limit int, owns func(domain.Resource) bool) (next []byte) {
	table := rows.Table(from[0])
	keys := t.dirty.FirstKeys(rows.Range{From: from, To: (table + 1).Key()}, limit)
	for _, key := range keys {
		if table == rows.Pools {
			t.sweepDeclaration(domain.ResourceOfKey(key[1:]), owns)
		} else if r := domain.ResourceOfKey(key[1 : len(key)-cellSuffix]); !owns(r) {
			var row ValueRow
			t.dirty.Get(key, &row)
			t.dirty.Delete(key)
			t.count(row.footprint(r), -1)
		}
	}
	switch {
	case len(keys) == limit:
		return append(keys[limit-1], 0)
	case table == rows.Pools:
		return t.SweepStored(rows.Values.Key(), limit, owns)
	}
	return nil
}

func (t *Table) sweepDeclaration(r domain.Resource, owns func(domain.Resource) bool) {
	if !owns(r) {
		d := t.declarations.get(r)
		t.count(footprint{t.owner(r), d.size(r)}, -1)
		t.declarations.remove(r)
	}
}
