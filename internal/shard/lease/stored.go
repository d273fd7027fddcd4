package lease

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// What outlasts a resource's leases is kept on disk: its declaration and its values. This file counts them against their owner.

// An OwnerRow is all that a member's deleted resources leave behind, however many they were.
type OwnerRow struct {
	rows int // the declarations and values that it keeps under names
	// undeclared is the version of each of its resources that has no declaration.
	// Invariant: it is above every version that a deleted one had. Otherwise: a pool is
	// declared over version 0, and deleted; a copy of that call arrives, and the pool is back.
	undeclared domain.Revision
}

func (o *OwnerRow) Fields(c *codec.Coder) {
	codec.Int(c, &o.rows)
	codec.Uint(c, &o.undeclared)
}

func (t *Table) ownerKey(r domain.Resource) []byte {
	owner := r.Owner
	if account := t.accounts.Account(r.Account); account != nil {
		owner = account.Owner
	}
	return rows.StoredFor.Key(uint64(owner))
}

func (t *Table) ownerRow(r domain.Resource) (o OwnerRow) {
	t.dirty.Get(t.ownerKey(r), &o)
	return o
}

// RowSize returns about what a resource's row takes on disk, with so many bytes of contents.
func RowSize(r domain.Resource, contents int) int { return 64 + len(r.Name) + contents }

// quotaRows returns what a row counts against its owner, given its size, which is zero if there is no row.
// Names cost nothing to invent, while only operators can open accounts.
func quotaRows(r domain.Resource, size int) int {
	if size == 0 || r.Account != 0 {
		return 0
	}
	return 1
}

// resize counts a row's change of size. It refuses a new row that its owner has no room for.
func (t *Table) resize(r domain.Resource, from, to int) *domain.Problem {
	if more := quotaRows(r, to) - quotaRows(r, from); more != 0 {
		owner := t.ownerRow(r)
		if more > 0 && owner.rows >= t.limits.StoredPerMember {
			return domain.Refuse(domain.Quota, "member %d keeps %d pools and values on this shard: delete some, or ask an operator to raise stored_per_member", r.Owner, owner.rows)
		}
		owner.rows += more
		t.dirty.Put(t.ownerKey(r), &owner)
	}
	t.Written += to - from
	return nil
}
