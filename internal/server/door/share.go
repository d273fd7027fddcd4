package door

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
)

// unshared is how much of a list is filled first come, first served, so that
// short lists need no counting.
const unshared = 64

// shares deals out the room in a list that strangers can fill, as all such room is.
type shares struct {
	held *quota.Tally[domain.MemberID] // nil while the list is short
}

// admit reports whether a member may add to a list of the given length.
func (s *shares) admit(member domain.MemberID, length, bound int) bool {
	if length < unshared {
		s.held = nil
		return true
	}
	if s.held == nil {
		s.held = new(quota.Tally[domain.MemberID])
	}
	room := quota.AdmitsAmong(s.held.Of(member), s.held.Holders(), length, bound)
	if room {
		s.held.Add(member, 1)
	}
	return room
}

// release gives back the room of one item that has left the list.
func (s shares) release(member domain.MemberID) {
	if s.held != nil && s.held.Of(member) > 0 {
		s.held.Add(member, -1)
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
	room := tally.shares.admit(by, int(tally.count), c.limits.Load().RequestsPerSecond/2)
	if room {
		tally.count++
	}
	return room
}
