package ledger

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A setID names a set of delegates. Zero is the empty set.
type setID uint32

type setKey [domain.MaxDelegates]domain.MemberID

// memberSets keeps one copy of each set of delegates, since millions of
// accounts tend to name the same few banks.
type memberSets struct {
	ids  map[setKey]setID
	sets []memberSet // by id - 1
	free []setID
}

type memberSet struct {
	members  []domain.MemberID
	accounts int
}

func keyOf(members []domain.MemberID) (key setKey) {
	copy(key[:], members)
	return key
}

func (m *memberSets) members(id setID) []domain.MemberID {
	if id == 0 {
		return nil
	}
	return m.sets[id-1].members
}

func (m *memberSets) retain(members []domain.MemberID) setID {
	if len(members) == 0 {
		return 0
	}
	id := m.ids[keyOf(members)]
	if id == 0 {
		if n := len(m.free); n > 0 {
			id = m.free[n-1]
			m.free = m.free[:n-1]
		} else {
			m.sets = append(m.sets, memberSet{})
			id = setID(len(m.sets))
		}
		if m.ids == nil {
			m.ids = map[setKey]setID{}
		}
		m.ids[keyOf(members)] = id
		m.sets[id-1].members = slices.Clone(members)
	}
	m.sets[id-1].accounts++
	return id
}

func (m *memberSets) release(id setID) {
	if id == 0 {
		return
	}
	set := &m.sets[id-1]
	set.accounts--
	if set.accounts == 0 {
		delete(m.ids, keyOf(set.members))
		set.members = nil
		m.free = append(m.free, id)
	}
}
