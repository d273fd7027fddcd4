package door

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// A listener whose invitations were dropped arrives again, once none has been for recallAfter. That brings all that are still open.
	// It waits no longer than recallWithin, since one inviter may never stop.
	recallAfter, recallWithin = time.Second, 2 * time.Second
	// It remembers up to mostRemembered that it was sent, until none has been dropped for rememberFor.
	mostRemembered, rememberFor = 1 << 17, 5 * time.Second
)

// missed is what a listener needs to catch up with its invitations.
//
// Invariant (termination): a recall passes on only what is not remembered, so each gets further than the last.
// Otherwise: the copies take all the room; the rest are dropped; that brings the next recall.
type missed struct {
	mu        sync.Mutex    // taken before its caller's and its outbox's
	droppedAt time.Duration // or zero
	recallBy  time.Duration // or zero if no timer runs
	sent      map[uint64]struct{}
}

var invitationSeed = maphash.MakeSeed()

func fingerprint(i *domain.Invitation) uint64 {
	type key struct {
		id        domain.PaymentID
		digest    domain.Digest
		forMember bool
	}
	return maphash.Comparable(invitationSeed, key{i.ID, i.Digest, i.ForMember})
}

// admitInvitation gives those that are sent again room of their own, so that they never crowd out new ones.
func (s *session) admitInvitation(i *domain.Invitation) (room, has bool) {
	m, c := &s.missed, s.conn.caller()
	m.mu.Lock()
	defer m.mu.Unlock()
	if !sentAgain(i) {
		return c.mayInvite(&c.invited, i.ID.Member(), s.door.now()), false
	}
	if _, sent := m.sent[fingerprint(i)]; sent && m.droppedAt != 0 {
		return false, true
	}
	return c.mayInvite(&c.invitedAgain, i.ID.Member(), s.door.now()), false
}

func sentAgain(i *domain.Invitation) bool { return i.Remaining < i.Terms.VoteTimeout }

func (s *session) invite(i *domain.Invitation) {
	d, m := s.door, &s.missed
	room, has := s.admitInvitation(i)
	if has {
		return
	}
	sent := room && s.out.invite(i)
	if sent {
		d.counts.invitations.Add(1)
		d.noteInvited(s)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case !sent:
		d.counts.dropped.Add(1)
		m.droppedAt = d.now()
		if m.recallBy == 0 {
			m.recallBy = m.droppedAt + recallWithin
			d.after(recallAfter, s.recall)
		}
	case m.droppedAt != 0 || sentAgain(i):
		if m.sent == nil || len(m.sent) >= mostRemembered {
			m.sent = map[uint64]struct{}{}
		}
		m.sent[fingerprint(i)] = struct{}{}
	}
}

func (s *session) recall() {
	d, m := s.door, &s.missed
	m.mu.Lock()
	wait := min(m.droppedAt+recallAfter, m.recallBy) - d.now()
	if s.out.holdsInvitations() { // it has no room for more
		wait = recallAfter
	}
	if wait <= 0 {
		m.recallBy = 0
	}
	m.mu.Unlock()
	if wait > 0 {
		d.after(wait, s.recall)
		return
	}
	d.presence.Lock()
	defer d.presence.Unlock()
	if id := s.conn.caller().id; d.listener(id) == s { // any other has arrived since
		d.Backend.Arrive(id, s.listening)
	}
}

func (m *missed) sweep(now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now-m.droppedAt > rememberFor {
		m.droppedAt = 0
		m.sent = nil
	}
}
