package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
)

// unshared is how much of a list is filled first come, first served, so that
// short lists need no counting.
const unshared = 64

// shares deals out the room in a list that strangers can fill, by quota.Admits.
type shares map[domain.MemberID]int

// admit reports whether a member may add to a list of the given length.
func (s *shares) admit(member domain.MemberID, length, bound int) bool {
	if length < unshared {
		*s = nil
		return true
	}
	if !quota.Admits((*s)[member], length, bound) {
		return false
	}
	if *s == nil {
		*s = make(shares)
	}
	(*s)[member]++
	return true
}

// release gives back the room of one item that has left the list.
func (s shares) release(member domain.MemberID) {
	if s[member] > 1 {
		s[member]--
	} else {
		delete(s, member)
	}
}
