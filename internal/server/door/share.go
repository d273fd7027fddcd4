package door

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
)

// unshared is how much of a list is filled first come, first served, so that
// short lists need no counting.
const unshared = 64

// shares deals out the room in a list that strangers can fill, by quota.Admits. That alone leaves a thousandth
// of it after ten members that come one after another. So each may always have an equal part of a quarter
// of the bound. It would take hundreds of members to make the list twice as long that way.
type shares map[domain.MemberID]int

// admit reports whether a member may add to a list of the given length.
func (s *shares) admit(member domain.MemberID, length, bound int) bool {
	if length < unshared {
		*s = nil
		return true
	}
	held := (*s)[member]
	if !quota.Admits(held, length, bound) && held*len(*s) >= bound/4 {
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

// invited counts a caller's invitations in the present second.
type invited struct {
	second int32
	count  int32
	shares shares
}

// mayInvite keeps a caller's invitations to half the requests that it may make, shared out between the members
// that invite it. Otherwise: a member invites it faster than it may decline; the door reads it ever more
// slowly; its own calls, and its votes for others, wait behind those refusals.
func (c *caller) mayInvite(tally *invited, by domain.MemberID, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if second := int32(now / time.Second); second != tally.second {
		*tally = invited{second: second}
	}
	room := tally.shares.admit(by, int(tally.count), c.limits.RequestsPerSecond/2)
	if room {
		tally.count++
	}
	return room
}
