package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func (s *story) setShortOfRoom(short bool, servers ...*server) {
	for _, server := range servers {
		server.node().NoteShortOfRoom(short)
	}
	s.runFor(time.Second)
}

func TestANearlyFullShardTakesNoNewPayments(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	door := s.leaderOf(0)
	_, followers := s.cast(1)
	between := func(from, to int) *call.Pay {
		return s.transfer(s.alice, s.account(from, 0), s.account(to, 1))
	}

	s.setShortOfRoom(true, followers[0])
	settled, voted, cancelled := between(0, 1), between(1, 0), between(1, 0)
	s.expect("committed", s.once(s.alice, door, settled))
	vote := needing(voted, s.bob)
	needing(cancelled, s.bob)
	s.expect("pending", s.once(s.alice, door, voted))
	s.expect("pending", s.once(s.alice, door, cancelled))

	s.setShortOfRoom(true, followers[1])
	refused := between(0, 1)
	for _, pay := range []*call.Pay{refused, between(1, 0), between(1, 1)} {
		s.expectReason(domain.DiskFull, s.once(s.alice, door, pay))
	}
	s.expect("committed", s.once(s.alice, door, between(0, 0)))
	s.expect("committed", s.once(s.alice, door, settled))
	s.expect("committed", s.once(s.bob, door, vote))
	s.expectReason(domain.Cancelled, s.once(s.alice, door, &call.Cancel{ID: cancelled.ID}))

	s.setShortOfRoom(false, followers[1])
	s.expect("committed", s.once(s.alice, door, refused))

	// Now the shard cannot do without the replica that is nearly full.
	followers[1].kill()
	s.runFor(time.Second)
	s.expectReason(domain.DiskFull, s.once(s.alice, door, between(0, 1)))
}
