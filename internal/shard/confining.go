package shard

import (
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Every shard keeps a copy of every confinement, with versions as in settings.go.

// versionHeadroom is how far a confinement's version may be ahead of the id clock, which no call can move.
// Otherwise: a thief names the highest version there is, and the confinement can never be changed again.
const versionHeadroom = 1 << 20

// maxLifted bounds the lifted confinements that are kept for one member. Beyond it they are all forgotten.
const maxLifted = 1024

// A ForgottenVersion is the version of each of a member's terminals that has no confinement.
// Invariant (late calls): it is no lower than any that a forgotten confinement had. Otherwise: a terminal is
// confined; that is lifted and forgotten; a copy of the first call arrives, and the terminal is confined again.
type ForgottenVersion uint64

func (v *ForgottenVersion) Fields(c *codec.Coder) { codec.Uint(c, v) }

func forgottenKey(member domain.MemberID) []byte { return rows.Globals.Key('y', uint64(member)) }

// loadConfinements follows the loading of the revocations.
func (s *Shard) loadConfinements(disk rows.Disk) {
	s.Confinements = domain.Confinements{}
	s.lifted = map[domain.MemberID]map[domain.TerminalID]bool{}
	rows.Load(disk, rows.Confinements, s.putConfinement)
}

// takesRoom reports whether a confinement counts against its member. One of a revoked terminal does not, so an
// operator can free what a thief took, and tills that are replaced leave nothing. Only operators can add to those.
func (s *Shard) takesRoom(c *domain.Confinement) bool {
	return c != nil && !c.None() && !s.revoked[c.Terminal]
}

func (s *Shard) freeRoomOf(terminal domain.TerminalID) {
	if s.takesRoom(s.Confinements[terminal]) {
		s.confinedBy.Add(terminal.Member(), -1)
	}
}

func (s *Shard) putConfinement(c *domain.Confinement) {
	member := c.Terminal.Member()
	s.freeRoomOf(c.Terminal)
	if s.takesRoom(c) {
		s.confinedBy.Add(member, 1)
	}
	s.Confinements[c.Terminal] = c
	delete(s.lifted[member], c.Terminal)
	if c.None() && c.Terminal.Number() != 0 {
		if s.lifted[member] == nil {
			s.lifted[member] = map[domain.TerminalID]bool{}
		}
		s.lifted[member][c.Terminal] = true
	}
}

func (s *Shard) forgottenVersion(member domain.MemberID) (v ForgottenVersion) {
	s.dirty.Get(forgottenKey(member), &v)
	return v
}

func (s *Shard) forgetLifted(member domain.MemberID) {
	highest := s.forgottenVersion(member)
	for _, terminal := range slices.Sorted(maps.Keys(s.lifted[member])) {
		highest = max(highest, ForgottenVersion(s.Confinements[terminal].Version))
		delete(s.Confinements, terminal)
		s.dirty.Delete(rows.Confinements.Key(uint64(terminal)))
	}
	delete(s.lifted, member)
	s.dirty.Put(forgottenKey(member), &highest)
}

func (s *Shard) confinement(terminal domain.TerminalID) *domain.Confinement {
	if c := s.Confinements[terminal]; c != nil {
		return c
	}
	if terminal.Number() == 0 { // a member's own is never forgotten
		return &domain.Confinement{Terminal: terminal}
	}
	return &domain.Confinement{Terminal: terminal, Version: uint64(s.forgottenVersion(terminal.Member()))}
}

func (s *Shard) setConfinement(caller domain.TerminalID, r *call.SetConfinement) (*domain.Confinement, *domain.Problem) {
	present := s.confinement(r.Terminal)
	next := &domain.Confinement{Terminal: r.Terminal, Restrictions: r.Restrictions, Version: r.Replaces + 1}
	if r.KeepsBounds && r.Suspended && present.DroppedBy(&r.Restrictions) != "" { // a suspension is urgent, so it is never refused for that
		next.Restrictions = present.Restrictions
		next.Suspended = true
	}
	switch {
	case r.Replaces > uint64(s.IDClock)+versionHeadroom:
		return nil, domain.Refuse(domain.Malformed, "no confinement can be at version %d yet: name the version that you read", r.Replaces)
	case present.Version == next.Version && present.Equal(&next.Restrictions):
		return present, nil // a retry
	case present.Version >= next.Version:
		return nil, s.overtaken("the confinement", present.Version)
	case r.KeepsBounds && present.DroppedBy(&next.Restrictions) != "":
		return nil, domain.Refuse(domain.Malformed, "that would free %s of its %s: let it only receive if it is to pay nothing, or say that you lift that, with lift or Go's Loosen",
			r.Terminal, present.DroppedBy(&r.Restrictions))
	case s.takesRoom(next) && !s.takesRoom(present) && !caller.Operator() && !s.confinedBy.Admits(caller.Member(), s.Limits.Confinements):
		return nil, domain.Refuse(domain.TooLarge, "member %d has its share of confinements: lift some, or ask an operator to confine %s", caller.Member(), r.Terminal)
	}
	if len(s.lifted[r.Terminal.Member()]) >= maxLifted {
		s.forgetLifted(r.Terminal.Member())
	}
	s.putConfinement(next)
	s.dirty.Put(rows.Confinements.Key(uint64(r.Terminal)), next)
	return next, nil
}

// wouldKillID reports whether a suspended terminal proposes or cancels an id that has not arrived, or that a restore
// has lost. Either would record the id as aborted, and its member could never pay with it.
// A member that is suspended as a whole has no other terminal to make sure of an id, so only its lost ids are guarded.
// An id that is ahead is left to the coordinator, which refuses it as that.
func (s *Shard) wouldKillID(c call.Call) bool {
	var id domain.PaymentID
	switch r := c.Request.(type) {
	case *call.Pay:
		id = r.ID
	case *call.Cancel:
		id = r.ID
	default:
		return false
	}
	own := s.Confinements[c.Caller]
	barred := own != nil && own.Suspended || s.Confinements.Suspended(c.Caller) && s.Catalogue.Gaps.Has(id.Time)
	return barred && !s.Coordinator.Ahead(id) && !s.Coordinator.InHistory(id) && s.Coordinator.Find(id) == nil
}

// checkConfinement refuses a logged call that its caller's confinement forbids.
// It lists what is allowed, so a new kind of call is forbidden until somebody has thought about it.
func (s *Shard) checkConfinement(c call.Call) *domain.Problem {
	if s.wouldKillID(c) {
		return domain.Refuse(domain.Suspended, "%s or its member is suspended, so it may not start or cancel this new payment: use a terminal that is not, or wait", c.Caller)
	}
	switch r := c.Request.(type) {
	case *call.Pay, *call.Vote: // the coordinator judges each yes, so a repeat still learns its outcome
		return nil
	case *call.Cancel, *call.Release: // and it judges whose payment may be cancelled
		return nil
	case *call.Await: // a lease that was granted before the confinement stands
		return nil
	case *call.Renew: // the token comes first, since this is how a holder hears that its lease was ended
		if problem := s.Leases.Verify(domain.Fence{Resource: r.Resource, Token: r.Token, Holder: c.Caller}); problem != nil {
			return problem
		}
	}
	if s.Confinements.Suspended(c.Caller) {
		return domain.Refuse(domain.Suspended, "%s or its member is suspended: see tollgate confinement show", c.Caller)
	}
	own := s.Confinements[c.Caller]
	if own == nil || own.None() {
		return nil
	}
	var leased domain.Resource
	switch r := c.Request.(type) {
	case *call.SetInviters:
	case *call.Acquire:
		leased = r.Resource
	case *call.Renew:
		leased = r.Resource
	case *call.Put:
		leased = r.Resource
	default:
		return domain.Refuse(domain.Confined, "%s is confined, so it cannot change its member's settings: use a terminal that is not", c.Caller)
	}
	if !s.Confinements.MayLease(c.Caller, leased) {
		return domain.Refuse(domain.Confined, "%s is confined, and may not use account %d: see tollgate confinement show", c.Caller, leased.Account)
	}
	return nil
}
