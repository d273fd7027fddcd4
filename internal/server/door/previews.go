package door

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// preview passes a preview to a stream that has asked for them. Previews are counted apart, and
// have at most one batch's room, so that they never cost a terminal an invitation.
func (s *session) preview(i *domain.Invitation) {
	if !s.listening.Previews {
		return
	}
	c := s.conn.caller()
	s.out.mu.Lock()
	room := len(s.out.invitations) < maxSent
	s.out.mu.Unlock()
	if room && c.mayInvite(&c.previewed, i.ID.Member(), s.door.now()) {
		s.out.invite(i)
	}
}
