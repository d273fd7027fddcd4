package lease

import (
	"bytes"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// What outlasts a resource's leases is kept on disk: its declaration and its value.

// A declaration is what a name's owner has said of it. Callers never bring their own.
type declaration struct {
	version    domain.Revision
	slots      uint32
	sharedWith []domain.MemberID
}

func (d *declaration) Fields(c *codec.Coder) {
	codec.Uint(c, &d.version)
	codec.Uint(c, &d.slots)
	codec.Uints(c, &d.sharedWith)
}

func (t *Table) declaration(r domain.Resource) declaration {
	d := declaration{slots: 1}
	if r.Account == 0 {
		t.dirty.Get(r.AppendKey(rows.Pools.Key()), &d)
	}
	return d
}

// Declare sets a named resource's size and who else may use it.
func (t *Table) Declare(r domain.Resource, replaces domain.Revision, slots uint32, sharedWith []domain.MemberID) *domain.Problem {
	key, d := r.AppendKey(rows.Pools.Key()), declaration{replaces + 1, slots, sharedWith}
	var old declaration
	declared := t.dirty.Get(key, &old)
	switch {
	case old.version == d.version && old.slots == slots && slices.Equal(old.sharedWith, sharedWith):
		return nil // a retry
	case old.version != replaces:
		return domain.Refuse(domain.VersionConflict, "%s is declared at version %d, not %d: inspect it, and name the version that you replace",
			r, old.version, replaces).At(uint64(old.version))
	case !declared:
		if problem := t.chargeRow(r.Owner); problem != nil {
			return problem
		}
	}
	t.dirty.Put(key, &d)
	t.Written += 4 * (len(sharedWith) - len(old.sharedWith))
	if p := t.active[r]; p != nil {
		p.declaration = d
		t.promote(p)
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
	if r.Account != 0 && !t.accounts.Permits(r.Account, member) {
		return domain.NotYourAccount(r.Account, member)
	}
	if r.Account == 0 && r.Owner != member && !slices.Contains(p.sharedWith, member) {
		return domain.Refuse(domain.NotPermitted, "%s is not shared with member %d: ask member %d to share it", r, member, r.Owner)
	}
	return nil
}

// Get returns a resource's value.
func (t *Table) Get(r domain.Resource) *domain.Value {
	v := new(domain.Value)
	t.dirty.Get(r.AppendKey(rows.Values.Key()), v)
	return v
}

// Put writes the next version of a resource's value, under a lease.
func (t *Table) Put(r domain.Resource, writer domain.TerminalID, v domain.Value) *domain.Problem {
	if _, problem := t.current(domain.Fence{Resource: r, Token: v.Token, Holder: writer}); problem != nil {
		return problem
	}
	old := t.Get(r)
	switch {
	case old.Version == v.Version && old.Token == v.Token && bytes.Equal(old.Data, v.Data):
		return nil // a retry
	case old.Version+1 != v.Version:
		return domain.Refuse(domain.VersionConflict, "%s is at version %d: read it, and write version %d", r, old.Version, old.Version+1).At(old.Version)
	case old.Version == 0 && r.Account == 0:
		if problem := t.chargeRow(r.Owner); problem != nil {
			return problem
		}
	}
	t.dirty.Put(r.AppendKey(rows.Values.Key()), &v)
	t.Written += len(v.Data) - len(old.Data)
	return nil
}

// A RowCount is how many pools and values a member keeps.
type RowCount struct{ n int }

func (r *RowCount) Fields(c *codec.Coder) { codec.Int(c, &r.n) }

// chargeRow counts a new row against a member, since names cost nothing to invent.
func (t *Table) chargeRow(owner domain.MemberID) *domain.Problem {
	key := rows.StoredFor.Key(uint64(owner))
	var count RowCount
	t.dirty.Get(key, &count)
	if count.n >= t.limits.StoredPerMember {
		return domain.Refuse(domain.Quota, "member %d keeps %d pools and values on this shard: reuse names, or ask an operator to raise stored_per_member", owner, count.n)
	}
	count.n++
	t.dirty.Put(key, &count)
	return nil
}
