package lease

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// What outlasts a resource's leases is kept on disk: its declaration and its values. This file counts them against its
// owner. An account's values count against the member that wrote them instead: a bank that is a delegate of a million
// accounts would otherwise have a million owners' room, and could use each owner's up.

// An OwnerRow is a member's, or that of a group of its names. Those are all that its deleted resources leave behind, however many they were.
type OwnerRow struct {
	rows int // the declarations and values that count against it
	// undeclared is the version of each of its resources that has no declaration.
	// Invariant: it is above every version that a deleted one had. Otherwise: a pool is
	// declared over version 0, and deleted; a copy of that call arrives, and the pool is back.
	undeclared domain.Revision
}

func (o *OwnerRow) Fields(c *codec.Coder) {
	codec.Int(c, &o.rows)
	codec.Uint(c, &o.undeclared)
}

func memberKey(member domain.MemberID) []byte { return rows.StoredFor.Key(uint64(member)) }

func (t *Table) memberRow(member domain.MemberID) (o OwnerRow) {
	t.dirty.Get(memberKey(member), &o)
	return o
}

// undeclaredRow returns the row that has a resource's version while it has no declaration. From version 3 that is one
// of nameGroups, each of which begins as the member's own. Otherwise: a member deletes a lock for each job, and a
// distant terminal never declares another, since the version changes between its read and its write.
func (t *Table) undeclaredRow(r domain.Resource) (key []byte, row OwnerRow) {
	const nameGroups = 256
	owner := t.owner(r)
	if t.dirty.Version < version.Third {
		return memberKey(owner), t.memberRow(owner)
	}
	key = rows.StoredFor.Key(uint64(owner), xxhash.Sum64(r.AppendKey(memberKey(owner)))%nameGroups)
	if !t.dirty.Get(key, &row) {
		row.undeclared = t.memberRow(owner).undeclared
	}
	return key, row
}

func (t *Table) owner(r domain.Resource) domain.MemberID {
	if account := t.accounts.Account(r.Account); account != nil {
		return account.Owner
	}
	return r.Owner
}

// RowSize returns about what a resource's row takes on disk, with so many bytes of contents.
func RowSize(r domain.Resource, contents int) int { return 64 + len(r.Name) + contents }

// A footprint is whom a row counts against, and its size, which is zero if there is no row.
type footprint struct {
	member domain.MemberID
	size   int
}

// resize counts a row's change. It refuses one that gives a member a row that it has no room for.
func (t *Table) resize(from, to footprint) *domain.Problem {
	if from.size > 0 && to.size > 0 && from.member == to.member {
		t.Written += to.size - from.size
		return nil
	}
	if kept := t.memberRow(to.member).rows; to.size > 0 && kept >= t.limits.StoredPerMember {
		return domain.Refuse(domain.Quota, "member %d keeps %d pools and values on this shard: delete some, or ask an operator to raise stored_per_member", to.member, kept)
	}
	t.count(from, -1)
	t.count(to, +1)
	return nil
}

func (t *Table) count(f footprint, sign int) {
	if f.size > 0 {
		row := t.memberRow(f.member)
		row.rows += sign
		t.dirty.Put(memberKey(f.member), &row)
		t.Written += sign * f.size
	}
}
