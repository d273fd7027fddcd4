package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Settings are what a resource's owner has said of it. Those who lease it never bring their own.
type Settings struct {
	Slots      uint32
	SharedWith []domain.MemberID
	MaxHold    time.Duration // zero for the cluster's
}

// A declaration is the row that keeps a resource's settings, until it is deleted.
type declaration struct {
	Settings
	declared bool // if not, there is no row, and the resource is a lock for its owner
	version  domain.Revision
	// Invariant: it has every slot that has a value, except the first, which needs no declaration. Deletion looks at no other.
	filled slotSet
}

// cells returns those that may have values.
func (d *declaration) cells() []domain.Cell {
	cells := []domain.Cell{0, domain.CellOf(0)}
	for slot := range d.filled.all() {
		cells = append(cells, domain.CellOf(slot))
	}
	return cells
}

// FilledSlots returns how many slots' values the deletion of a resource would read, besides the first's.
func (t *Table) FilledSlots(r domain.Resource) int { return t.pool(r).filled.count() }

func (d *declaration) Fields(c *codec.Coder) {
	codec.Uint(c, &d.version)
	codec.Uint(c, &d.Slots)
	codec.Uints(c, &d.SharedWith)
	codec.Int(c, &d.MaxHold)
	codec.Uints(c, (*[]uint64)(&d.filled))
}

// size is for deposits.
func (d *declaration) size(r domain.Resource) int {
	if !d.declared {
		return 0
	}
	return RowSize(r, 4*len(d.SharedWith))
}

// version returns the version that a declaration or a deletion must name.
func (t *Table) version(p *pool) domain.Revision {
	if p.declared {
		return p.version
	}
	_, row := t.undeclaredRow(p.resource)
	return row.undeclared
}

func versionConflict(r domain.Resource, present, named domain.Revision) *domain.Problem {
	return domain.Refuse(domain.VersionConflict, "%s is at version %d, not %d: inspect it, and name the version that you replace",
		r, present, named).At(uint64(present))
}

// Declare replaces a resource's settings. They apply to the leases that it has already, from their next renewal.
func (t *Table) Declare(r domain.Resource, replaces domain.Revision, s Settings) *domain.Problem {
	p := t.pool(r)
	switch present := t.version(p); {
	case p.declared && present == replaces+1 && p.Slots == s.Slots && p.MaxHold == s.MaxHold && slices.Equal(p.SharedWith, s.SharedWith):
		return nil // a retry
	case present != replaces:
		return versionConflict(r, present, replaces)
	}
	d := declaration{Settings: s, declared: true, version: replaces + 1, filled: p.filled}
	if problem := t.resize(footprint{t.owner(r), p.size(r)}, footprint{t.owner(r), d.size(r)}); problem != nil {
		return problem
	}
	t.declarations.put(r, &d, !p.declared)
	holdLowered := cmp.Or(d.MaxHold, t.limits.MaxHold) < cmp.Or(p.MaxHold, t.limits.MaxHold)
	p.declaration = d
	t.Reconsider(r, holdLowered)
	t.promote(p, t.clock().Add(firmFor))
	return nil
}

// Delete removes an idle resource's declaration and values. Tokens come from the
// shard's one counter, so they go on rising if the resource is used again.
func (t *Table) Delete(r domain.Resource, replaces domain.Revision) *domain.Problem {
	p := t.pool(r)
	switch present := t.version(p); {
	case present != replaces && !p.declared && len(p.leases) == 0 && !exists(t.Get(r, 0)) && !exists(t.Get(r, domain.CellOf(0))):
		return nil // there is nothing to delete, as after an earlier attempt
	case present != replaces:
		return versionConflict(r, present, replaces)
	case len(p.leases) > 0:
		return domain.Refuse(domain.Busy, "%s is leased: stop those who use it, or share it with nobody, and let their leases end", r)
	}

	key, owner := t.undeclaredRow(r)
	if next := replaces + 1; int32(next-owner.undeclared) > 0 { // which stays right when versions wrap around
		owner.undeclared = next
	}
	t.dirty.Put(key, &owner)
	if p.declared {
		t.declarations.remove(r)
		t.count(footprint{t.owner(r), p.size(r)}, -1)
	}
	for _, cell := range p.cells() {
		if was := t.valueRow(r, cell).footprint(r); was.size > 0 {
			t.dirty.Delete(valueKey(r, cell))
			t.count(was, -1)
		}
	}
	return nil
}

// Permit says whether a caller may lease or read a resource.
func (t *Table) Permit(r domain.Resource, caller domain.TerminalID) *domain.Problem {
	if caller.Operator() {
		return nil
	}
	return t.permit(t.pool(r), caller)
}

func (t *Table) permit(p *pool, caller domain.TerminalID) *domain.Problem {
	r, member := p.resource, caller.Member()
	if t.IsRevoked(caller) { // since it queued
		return domain.Refuse(domain.Revoked, "%s has been revoked: ask an operator to enrol a new terminal", caller)
	}
	if r.Account != 0 && !t.accounts.Permits(r.Account, member) {
		return domain.NotYourAccount(r.Account, member)
	}
	if r.Account == 0 && r.Owner != member && !slices.Contains(p.SharedWith, member) {
		return domain.Refuse(domain.NotPermitted, "%s is not shared with member %d: ask member %d to share it", r, member, r.Owner)
	}
	return nil
}
